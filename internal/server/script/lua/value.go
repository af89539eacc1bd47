package lua

import "fmt"

// Value is a Bool, a Number, a String, a *Table, a *Function or Null. Go's nil is Lua's.
type Value interface{ typeName() string }

type (
	// Bool is a boolean.
	Bool bool
	// Number is a number.
	Number float64
	// String is any bytes.
	String string
	// Null is the only userdata, which stands for JSON's null.
	Null struct{}
)

// Function is a Native, or a function of a program with the variables that it has captured.
type Function struct {
	native Native
	code   *code
	cells  []*cell
}

// cell holds a local variable that some function captures. It lies in that variable's slot, and no program sees it.
type cell struct{ value Value }

func (Bool) typeName() string      { return "boolean" }
func (Number) typeName() string    { return "number" }
func (String) typeName() string    { return "string" }
func (Null) typeName() string      { return "userdata" }
func (*Table) typeName() string    { return "table" }
func (*Function) typeName() string { return "function" }
func (*cell) typeName() string     { return "cell" }

// TypeOf returns the name of a value's type.
func TypeOf(v Value) string {
	if v == nil {
		return "nil"
	}
	return v.typeName()
}

// Is reports whether a value has some type.
func Is[T Value](v Value) bool {
	_, is := v.(T)
	return is
}

// IsTrue reports that a value is neither nil nor false.
func IsTrue(v Value) bool {
	if b, is := v.(Bool); is {
		return bool(b)
	}
	return v != nil
}

// Describe is tostring without metatables.
func Describe(value Value) string {
	switch v := value.(type) {
	case nil:
		return "nil"
	case String:
		return string(v)
	case Number:
		return FormatNumber(float64(v))
	case Bool:
		return fmt.Sprint(bool(v))
	case Null:
		return "userdata: (nil)"
	}
	return fmt.Sprintf("%s: %p", value.typeName(), value)
}
