# A busy machine called healthy nodes silent

Status: fixed.

**Found by** `TestOverviewOfThreeThousandNodes`, under the race detector on two shared cores.

**How it showed.** Each overview of 3,000 healthy nodes said that about a thousand gave no answer, for as long as the test waited. `cascade status` asks in the same way.

**Cause.** A survey asks 1,024 nodes at once, and gives each 1.2 s. That time also ran while an answer waited for the asker's own processor.

**Fix.** If 16 answers or more took over half of their time, the survey asks the silent nodes again. Each round has fewer nodes than the last.

**Cost.** With that many slow nodes and one that hangs, a survey takes 1.2 s longer.

**Test.** `TestASurveyOutlastsItsOwnBacklog`.
