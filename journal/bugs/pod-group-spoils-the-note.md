# A kubelet's change of rights left a node without its note

Status: fixed.

The tester of outside systems read that a kubelet gives a pod's `fsGroup` rights to all of a volume, and is reported to do so again after its own restart. With the mode 2770 on its folder of notes, a killed node logged that it could keep no note. Its shards then waited for every member.

The node refused any such folder that was not private. It now makes its own folder private again if that has exactly this mode, and still refuses any other.

`TestANoteOutlastsAKubeletsChangeOfRights` shows it. It has not run on Kubernetes.
A trial gave every data folder and note of five nodes and three control members a kubelet's group and modes, while they ran and again after all were killed. They came back without their primary, with the last write and no complaint about a folder or a note.
