package folder

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFolderOutlastsAMountThatMakesUpItsInodeNumber(t *testing.T) {
	folder := func(inode uint64, born int64) *unix.Statx_t {
		return &unix.Statx_t{Mask: unix.STATX_BTIME, Mode: unix.S_IFDIR, Ino: inode, Btime: unix.StatxTimestamp{Sec: born}}
	}
	const overlay = unix.OVERLAYFS_SUPER_MAGIC
	first := sight(folder(1, 100), overlay)
	if !sight(folder(2, 100), overlay).is(first.lasting) {
		t.Error("it looks copied after the next mount")
	}
	if sight(folder(1, 101), overlay).is(first.lasting) {
		t.Error("a copy passes for it")
	}
	if !first.is(hashIdentity(1, 100, 0)) {
		t.Error("what an earlier release recorded no longer counts")
	}
	if sight(folder(2, 100), unix.EXT4_SUPER_MAGIC).is(sight(folder(1, 100), unix.EXT4_SUPER_MAGIC).lasting) {
		t.Error("a lasting inode number is ignored")
	}
	if sight(folder(2, 0), overlay).is(sight(folder(1, 0), overlay).lasting) {
		t.Error("without a birth time, any folder passes for it")
	}
}
