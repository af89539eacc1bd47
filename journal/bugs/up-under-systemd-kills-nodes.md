# Stopping `cascade up` as systemd does killed its nodes

Status: fixed.

The tester of libraries sent SIGTERM to `up` and to its nodes. They died with no handover, and left writes applied and unanswered.

`up` passed its signal on, and a second signal ends a process at once.

`up` and `dev` now send SIGUSR1, which asks for a clean stop and is never counted. A child that runs an earlier release ignores it, and is killed after a few seconds.

`TestASupervisorPassesOnADismissal` and `TestADismissalIsNoSecondSignal` show it.
