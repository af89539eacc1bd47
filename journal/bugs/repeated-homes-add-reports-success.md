# A repeated `homes add` succeeded although the home gave no tags

Status: fixed.

The tester of moves cut a node off from the control store. The first `homes add` failed, as it should, and its repeat exited with 0.

The command waited only if it had itself proposed the home. It now waits while any home that it names is proposed, and `homes import` and `homes add all` while any is. `--json` marks such homes as `proposed`.

`TestARepeatedOrderWaitsForItsHome` shows it.
