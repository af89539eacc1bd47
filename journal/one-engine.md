# One engine for all commands
