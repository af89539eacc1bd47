package wire

// Trace is Follow for the changes of Keys, among which are all deletions of their tags. It shows no other key, so any token
// may ask. The last of its Entries ends the page, and may be empty. A put has its value only
// with Values, and one that is older than any read may be is then refused as Trimmed.
const Trace Verb = 34
