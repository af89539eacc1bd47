# Prints the lines of a failed part's log that say why it failed, the most telling first.
# It stops after `budget` bytes, since a CI service may show only the end of a run's output.

function add(rank, line) {
	sub(/^[ \t]+/, "", line)
	gsub(/[ \t]+/, " ", line)
	lines[rank, ++count[rank]] = substr(line, 1, 280)
}

BEGIN { NAMES = 1; RACE = 2; CRASH = 3; VERDICT = 4; MESSAGES = 5; REST = 6 }

# Of the first report of the race detector, the top frames of both accesses.
/WARNING: DATA RACE/ { races++; racing = 1; frames = 0 }
racing {
	if (/^ *==================/) racing = 0
	else if (races > 1) next
	else if (/DATA RACE| by (main )?goroutine/) { add(RACE, $0); frames = 5 }
	else if (/^ *Goroutine /) frames = 0
	else if (/\.(go|s):[0-9]+/ && frames-- > 0) { sub(/.*\//, "", $1); add(RACE, "at " called " " $1) }
	else { called = $1; sub(/.*\//, "", called) }
	next
}

/^ *--- FAIL: |^FAIL[ \t]+[^ \t]+\/|^FAILED STEP: |^\t+Test[^ ]+ \([0-9hms]+\)$/ {
	add(count[NAMES] < 12 ? NAMES : REST, $0)
	if (/--- FAIL: /) messages = 8
	next
}

# Of the first crash, the project's top frames.
/^[ \t]*(panic|fatal error): / { if (!crashes++) { add(CRASH, $0); frames = 6 }; next }
/^[ \t]+\/.*\.(go|s):[0-9]+/ { if (crashes && !/\/src\/(runtime|testing)\// && frames-- > 0) add(CRASH, "at " $1); next }

/^[ \t]*(FAIL|TIMEOUT)  +[a-z]/ { add(VERDICT, $0); broken[$2 ":"] = 2; next }
($1 in broken) && broken[$1]-- > 0 { add(VERDICT, $0); next }

/^[ \t]*$|^(ok|\?) |^FAIL$|^==|^\([0-9]+ s\)$| s of user time|^[ \t]*(pass|unused)  |level=(INFO|DEBUG)|the log of .* ends with:|^goroutine |^created by / { next }
{ add(messages-- > 0 ? MESSAGES : REST, $0) }

END {
	for (rank = NAMES; rank <= REST; rank++)
		for (i = 1; i <= count[rank]; i++) {
			if ((budget -= length(lines[rank, i]) + 5) < 0) exit
			print "    " lines[rank, i]
		}
}
