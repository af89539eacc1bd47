# `status` reported an outage of healthy shards

Status: fixed.

The tester of the operator's tools restarted a follower while the control store was down, and asked it for `status` and `locate`. Shards that served were said to have no copy.

A node does not save other groups' moves, and the survey judged every answer by that node's old layout.

Each node now gives the version of its layout. Both commands fetch the newest, and ask again, which costs one more round. Nodes of an earlier release give no version.

`TestASurveyGoesByTheNewestLayout` shows it.
