package docstorepb

import "cmp"

// Executed returns the transactions of a command that runs the application's, or nil.
func (c *Command) Executed() *Execute { return cmp.Or(c.GetExecute(), c.GetIntend(), c.GetDecide()) }

// Add names an intent to carry out under a stamp, or to drop.
func (s *Settle) Add(id [16]byte, committed bool, stamp uint64) {
	if committed {
		s.Commit, s.Stamps = append(s.Commit, id[:]...), append(s.Stamps, stamp)
	} else {
		s.Abort = append(s.Abort, id[:]...)
	}
}
