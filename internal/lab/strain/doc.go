// Package strain holds only tests, behind the build tag "faults". They put real
// processes under overload, and make copies stall, diverge and rebuild. They assert
// what is correct and bounded, and log their speeds. docs/overload.md lists them.
package strain
