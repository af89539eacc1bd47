# A lost or rolled-back control store changes tags

Status: fixed. [One more case](home-known-only-to-silent-nodes.md) was fixed later.

Homes are in the layout, and a layout with a higher version always won. That is right for placement, which can be done again, but users' keys hold the tags. They could change in four ways.

| Way | Fix |
|---|---|
| A store went back past `homes add`, and further orders took its version past the nodes'. They adopted its homes in silence. | A node marks a store whose layout drops one of its tags, unless a restore did that. |
| `cascade recover` then chose that store's layout, although the nodes had the true homes. | It takes homes from every layout. Of two that clash, it keeps the one that more nodes have. |
| A node that alone knew of a home came back after the rebuild had finished, and forgot it. | It first gives the store the homes that it lacks. |
| A home was added during an unfinished rebuild, and a late node's layout replaced it. With `--homes` that needs no operator. | No home is added until the rebuild has finished. |

**Tests.** `TestAStoreThatGivesOtherTagsIsAccused`, `TestARebuildKeepsTheTagsThatMostNodesGive`, `TestALateNodeBringsItsHomesToARebuild` and `TestNoHomeIsAddedDuringARebuild`.
