# The shipped units hid the device that tells of a resumed machine

Status: fixed.

The manual said to let nodes and control members read `/dev/vmclock0`. But their units have `PrivateDevices=yes`, and a failure to open the device was not logged. So an operator who had followed the manual had no such guard, and could not tell.

The units now bind that one device and allow reading it. Nodes and control members log at their start whether they use it, with a warning if it is there and cannot be read.
The pods still lack it, since their security level allows no device of the host without a device plugin. The manual says so.

`TestTheShippedUnitsLetTheHypervisorsDeviceThrough` and `TestTheLogSaysWhetherTheHypervisorIsHeard` show it. `systemd-analyze verify` accepts the units, but they were not run on a machine with the device.
