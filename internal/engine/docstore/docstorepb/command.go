package docstorepb

import "cmp"

// Executed returns the transactions of a command that runs the application's, or nil.
func (c *Command) Executed() *Execute { return cmp.Or(c.GetExecute(), c.GetIntend(), c.GetDecide()) }

// Add names an intent to carry out, or to drop.
func (s *Settle) Add(id [16]byte, committed bool) {
	if committed {
		s.Commit = append(s.Commit, id[:]...)
	} else {
		s.Abort = append(s.Abort, id[:]...)
	}
}
