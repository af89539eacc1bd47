# Slow answers hide a clock that is a little wrong

Status: open.

This was found by reading, while the simulator's allowance for a wrong clock was being cut. An answer bounds another host's clock only to within its round
trip. A primary whose own clock is ahead by less than that takes it as confirmed, and can end lives early by as much. One quick answer since the
node's start or its clock's last jump settles it, so every answer since then must have been slow. An answer that took over 5 s has no vote.

A delete has to cross the same slow link before it commits, which takes back most of the error while the link stays slow. No sweep of the simulator has shown more than 0.5 s.

Two fixes were considered, and neither was built. Ending lives only by the others' earliest bound would keep keys past their time on slow links, with every clock right. Waiting for a
quick answer would stop a restarted primary's writes for as long as its links are slow.

`TestAWrongClockEndsNoLifeWhileEveryAnswerIsSlow` shows it, and is expected to fail.
