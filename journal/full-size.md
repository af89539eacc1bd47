# Full size

## Questions for a twelfth of it

The limits are 1,000 machines and 2,048 cores, generators included. That leaves about 708 servers and 282 generators, all of two cores. [An eighth of that](rig-runs.md#questions-an-eighth-of-murmur) served 55% of its peak.
A full run can be afforded once, so four groups on 60 servers settle its shape first.

1. Does a generator of two cores keep up with one group's load, or does one of eight with four groups' do better?
2. Does a gateway on each generator's machine bring the servers below saturation?
3. What share of the peak do small nodes carry, and do the same machines carry all of it with one node each?
