# On some overlay file systems every mount made the folders look copied

Status: fixed.

The tester of libraries and tools kept a cluster on an overlay whose layers were on different file systems. After a clean stop and a new mount, every node erased its boots,
and the control member set its data aside.

A folder's identity included its inode number, which such a mount makes up.

Where the kind of file system may do that, the birth time alone now counts: for folders on an overlay, and for any file on FUSE, CIFS, FAT and exFAT. What an earlier release
recorded still counts. A file system that has neither a birth time nor lasting inode numbers still loses its boots at each mount, which is the safe side. Only the overlay was run.

It costs nothing. `TestAFolderOutlastsAMountThatMakesUpItsInodeNumber` shows it.
