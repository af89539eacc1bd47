// Package glob matches bytes against Redis's patterns. Those of package path treat slashes, UTF-8 and mistakes differently.
package glob

// Match reports whether all of text fits the pattern, which may have *, ?, [a-z], [^a-z] and \ before any of those.
// It also returns its steps, of a few nanoseconds each, which may come to the product of both lengths. So it
// gives up once they pass a limit, and its answer is then void.
func Match(pattern, text []byte, limit int) (fits bool, steps int) {
	var afterStar, starred []byte // The pattern behind the last star, and the text that it is being tried on.
	for (len(pattern) > 0 || len(text) > 0) && steps <= limit {
		if steps++; len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true, steps
			}
			afterStar, starred = pattern, text
			continue
		}
		if len(pattern) > 0 && len(text) > 0 {
			rest, same := matchByte(pattern, text[0])
			if steps += len(pattern) - len(rest) - 1; same {
				pattern, text = rest, text[1:]
				continue
			}
		}
		if len(starred) == 0 {
			return false, steps
		}
		starred = starred[1:]
		pattern, text = afterStar, starred
	}
	return steps <= limit, steps
}

func matchByte(pattern []byte, b byte) (rest []byte, fits bool) {
	switch {
	case pattern[0] == '[':
		return matchClass(pattern[1:], b)
	case escapes(pattern):
		return pattern[2:], pattern[1] == b
	}
	return pattern[1:], pattern[0] == '?' || pattern[0] == b
}

// matchClass lets a class that is not closed reach to the end, as Redis does.
func matchClass(class []byte, b byte) (rest []byte, fits bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, size := class[0], class[0], 1
		if escapes(class) {
			low, high, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(low, class[2]), max(high, class[2]), 3
		}
		fits, class = fits || low <= b && b <= high, class[size:]
	}
	return class[min(1, len(class)):], fits != negated
}

func escapes(pattern []byte) bool { return pattern[0] == '\\' && len(pattern) > 1 }

// Prefix returns what every text that fits the pattern starts with.
func Prefix(pattern []byte) (prefix []byte) {
	for ; len(pattern) > 0 && pattern[0] != '*' && pattern[0] != '?' && pattern[0] != '['; pattern = pattern[1:] {
		if escapes(pattern) {
			pattern = pattern[1:]
		}
		prefix = append(prefix, pattern[0])
	}
	return prefix
}

// Escape returns the pattern that matches only a text.
func Escape(text []byte) (pattern []byte) {
	for _, b := range text {
		switch b {
		case '*', '?', '[', '\\':
			pattern = append(pattern, '\\')
		}
		pattern = append(pattern, b)
	}
	return pattern
}
