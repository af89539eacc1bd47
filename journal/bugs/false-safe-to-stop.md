# `cascade remove` called nodes safe to stop after its order was withdrawn

Status: fixed.

The tester of the operator's tools ran `undrain` while `remove` was waiting. `remove` reported success for nodes that held the only copies.

It asked only whether a node was still on its way somewhere. `drain`, `undrain` and `remove` now fail as soon as a node has a state that they did not order. It costs nothing.

`TestAnOrderThatIsWithdrawnFails` shows it.
