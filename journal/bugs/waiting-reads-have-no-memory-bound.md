# Requests on the wire port kept memory that nothing counted

Status: fixed.

The tester of stress took a node of 768 MiB to 3.6 GB with four connections, whose watches had tags of 8 MiB. Legal reads of 1,000 long keys
did the same more slowly. The limits counted requests, and not what each keeps alive. A search for that mistake, and the design review, found more:

| What kept memory | Now |
|---|---|
| A watch's tag had no limit, and stayed as a map's key after its request. | It has a key's limit, and the map holds its hash. |
| A waiting read's keys | They are charged from the copy until the read ends. The first KiB comes with its place, so large reads shed no small ones. |
| An idle connection's decoded requests pointed into its last frame: 759 MiB for 50 connections. | A batch is forgotten once it is served, and only a working connection has buffers. |
| Answers to `Inspect` gathered, uncounted, while their connection waited for the next look: 858 MiB for 1,000 connections, on a node of 256 MiB. | A document is encoded once for all, or in a turn, and is sent at once. The node reached 186 MiB. |
| Each connection could hold 16 MiB of changes. | Changes are read only when the client has room. |
| A connection that had been hung up on went on serving its frame. | It stops at its next batch. |
| Each of a node's two routers could hold 256 MiB of calls. | Each has an eighth of `--memory`. |

Large waiting reads are shed sooner, and a request with over 16 keys allocates its lists anew.

Tests: `TestWaitingReadsAreChargedForTheirKeys`, `TestNoCrowdOfConnectionsTakesMemoryUncounted`, `TestDocumentsAreSentOneByOne` and `TestBadInputIsExplained`
in `internal/server/node`, and `TestARouterKeepsNoMoreBytesInFlightThanItIsGiven`.
