# Deleted members and keys stayed in Pebble's manifest

Status: fixed.

The tester of storage found three members of a deleted set in `state/MANIFEST-000001` of every node, 40 s after the delete with `--erase-within 10s`.

The manifest names the first and last key of every file that it ever listed, and a member is part of its stored key. A purge removed only earlier manifests, and a quiet node never began a new one.

Each purge now ends with a new manifest. Pebble has no call for that, and reopening it would stop reads. It starts one when the old has passed a size and has more changes than files. So the purge ingests and compacts the delete of a long key above all shards until that happens.
A size of one byte would do without the long key, but a small node would then renew its manifest every few flushes.

The size fell from 1 MiB to 64 KiB. A purge costs a few more tiny ingests, and on a large node up to one for every two files.

Test: `TestExpungeLeavesNoDeletedBytes`, which searched only the sorted files and now searches all.
