package script

import (
	"maps"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// environment is all that scripts share. Its tables are frozen, and its natives keep their state in the run that calls them.
var environment = newEnvironment()

type constants map[string]lua.Value

func newEnvironment() *lua.Environment {
	redis, text := library(redisLibrary, redisConstants, nil), library(stringLibrary, nil, nil)
	onlyKnown := library(natives{"__index": func(f frame) int { return f.Fail("%s", missingGlobal(lua.Describe(f.At(2)))) }}, nil, nil)
	globals := library(baseLibrary, constants{
		"_VERSION": lua.String("Lua 5.1"),
		"next":     nextFunction,
		"redis":    redis,
		"server":   redis,
		"string":   text,
		"table":    library(tableLibrary, nil, nil),
		"math":     library(mathLibrary, mathConstants, nil),
		"cjson":    library(jsonLibrary, constants{"null": lua.Null{}, "_NAME": lua.String("cjson"), "_VERSION": lua.String("2.1.0")}, nil),
		"cmsgpack": library(msgpackLibrary, constants{"_NAME": lua.String("cmsgpack"), "_VERSION": lua.String("lua-cmsgpack 0.4.0")}, nil),
		"bit":      library(bitLibrary, nil, nil),
		"struct":   library(structLibrary, nil, nil),
		"os":       library(osLibrary, nil, nil),
	}, onlyKnown)
	return &lua.Environment{Globals: globals, StringMetatable: library(nil, constants{"__index": text}, nil)}
}

func library(functions natives, others constants, metatable *lua.Table) *lua.Table {
	fields := constants{}
	maps.Copy(fields, others)
	for name, do := range functions {
		fields[name] = do.function()
	}
	return lua.FrozenTable(fields, metatable)
}
