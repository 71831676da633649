// Package duty is what the leader's duties share: the open sides, the term's
// records and board, and the ways to repeat, wait and report.
//
// Each duty is a goroutine that lives as long as the term. A leader that has
// been replaced without knowing it can do no harm: its decisions are
// compare-and-sets, and the sides refuse its late commands.
//
// # Loops
//
// Whatever a control node does over and over is a Chore, which has a name, a period, a time limit and the sides that it
// needs. A loop is one goroutine that does its chores in turn, so chores share a loop only if they would wait for the
// same thing. A test bounds the number of loops, and the linter forbids any other way to poll. A barrier has every
// chore done once more, at once.
//
// # Failures
//
// A passing error is tried again, and status names work that has made no progress for 30 s. An error about a row makes
// that row drift. An error about the migration, such as a revoked privilege, halts the work that met it. See
// side.Classify.
package duty
