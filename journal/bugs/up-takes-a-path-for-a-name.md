# `cascade up --name ../x` put data outside its folders

Status: fixed.

A tester of the flag found that the name was accepted. A node's folder and log are named after it, and nothing checked it.

A `--name` may now have no slash. A `--host` that stands in for it may, since such folders exist, unless it leads out of the folder.

`TestSuperviseRefusesANameThatIsAPath` shows it.
