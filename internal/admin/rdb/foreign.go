package rdb

const expiringSet = "a set whose members expire"

// skipForeign passes a value that Cascade cannot hold, and says what it is. It returns nothing for an unknown encoding.
func (r *reader) skipForeign(e encoding) string {
	switch redis := r.version < firstOfValkey; {
	case e == zipmapHash:
		r.skipStrings(1)
		return "a hash of Redis 2.4 or older"
	case e == moduleValue:
		r.skipModule()
		return "of a module's type"
	case !redis && e == valkeyPathHash:
		r.repeat(func() { r.skipStrings(1); r.repeat(func() { r.skipStrings(2) }) })
		return "a path hash"
	case redis && e == redisExpiringListpackSet:
		r.skip(timeBytes)
		r.skipStrings(1)
		return expiringSet
	case redis && e == redisExpiringSet:
		r.skip(timeBytes)
		r.repeat(func() { r.skipLengths(1); r.skipStrings(1) })
		return expiringSet
	case redis && e == redisArray:
		r.skipArray()
		return "an array"
	default:
		return ""
	}
}

const timeBytes = 8

// skipModule passes a module's id and its fields.
func (r *reader) skipModule() {
	r.skipLengths(1)
	r.skipFields()
}

// skipKeyData passes the class and the fields of each module that keeps data on a key.
func (r *reader) skipKeyData() {
	const classBytes = 4
	r.repeat(func() { r.skip(classBytes); r.skipFields() })
}

// skipFields passes a module's fields, each of which follows its kind.
func (r *reader) skipFields() {
	const end, signed, unsigned, float, double, text = 0, 1, 2, 3, 4, 5
	for kind := r.length(); kind != end; kind = r.length() {
		switch kind {
		case signed, unsigned:
			r.skipLengths(1)
		case float:
			r.skip(4)
		case double:
			r.skip(8)
		case text:
			r.skipStrings(1)
		default:
			r.fail(ErrDamaged)
		}
	}
}

func (r *reader) skipArray() {
	const integer, float = 1, 2 // The other kinds of element are strings.
	count := r.length()
	if hasCursor := r.length() != 0; hasCursor {
		r.skipLengths(1)
	}
	for ; count > 0 && r.err == nil; count-- {
		r.skipLengths(1)
		if kind := r.length(); kind == integer || kind == float {
			r.skip(8)
		} else {
			r.skipStrings(1)
		}
	}
}
