package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Holdout is one reason for which a cluster's feature level has yet to rise. It may name a node or a control member.
type Holdout struct {
	Node   shard.NodeID `json:"node,omitempty"`
	Member string       `json:"control_member,omitempty"`
	Why    Hindrance    `json:"why"`
}

// Hindrance is the kind of a Holdout.
type Hindrance string

// The hindrances.
const (
	OlderRelease  Hindrance = "older-release" // It last started with one.
	Unheard       Hindrance = "unheard"       // What it supports is unknown.
	Unsaved       Hindrance = "unsaved"       // It has yet to save the level in its folder.
	HeldByOrder   Hindrance = "held"
	HeldByRebuild Hindrance = "rebuild"
	OneMachine    Hindrance = "one-machine" // Its group's hosts are all one machine.
	HeldByPlanner Hindrance = "planner"     // That of an outside etcd has not acted.
)
