# With two hosts, a clock that is under 0.5 s wrong decides

Status: open.

The review of changed promises found it. No one machine's wall clock may set or end a key's life, and the manual had gained an exception for a clock that is wrong by under 0.5 s.

A primary that has just started, and hears only one other host, counts the two clocks as agreeing if they are that close, and can then go by its own. With that one 0.4 s ahead, keys whose deadlines
were set elsewhere end 0.4 s early. With three to five hosts, or after an earlier agreement, the same clock moved nothing. It was seen in the vote alone, and not on real processes.

No fix was tried. Two clocks that nearly agree could give both bounds of the time, as two that disagree do. Keys would then live longer by the difference.

`TestAClockThatIsALittleAheadEndsNoLife` shows it, and is expected to fail.
