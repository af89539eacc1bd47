# Some records and commands of newer servers ended an import

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on. It saw the first case once, and read the others.

| Case | Before | Now |
|---|---|---|
| Valkey saved the file while slots were arriving (record 243). | The file was called damaged or too new. | It is refused with the real cause. Its keys of those slots are partial, and could replace the owner's. |
| A module of Redis keeps data on a key (also record 243). | The import ended, or left a plain key out. | The data is passed over, and the key is copied. |
| Valkey has a path hash (type 23). | The import ended. | The key is named and left out, like a list. |
| The search module defines an index during `--follow`. | The import ended, since the command has no keys. | The command is passed over. |

**What is left.** Any other command without keys still ends the import with its name, since a module can change keys that it does not declare, as dropping an index does.
A type that is newer than this release ends it too, since its length is unknown.

**Tests.** `TestRecordsThatTheServersNumberDifferently` and `TestTheSourceIsNotAskedAboutCommandsThatOnlyDefineAnIndex`. Both go by the servers' sources. No server with such a module was run.
