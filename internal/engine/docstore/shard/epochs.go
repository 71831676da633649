package shard

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/internal/core/side"
)

const maxEpochs = 1024

// epoch is a stretch of the log: a new leader's empty entry, named by its term,
// or the commands of one run of one replica, named at random. So two logs that
// have the same epoch at an index have the same entries up to it.
type epoch struct {
	Start uint64 `json:"start"`
	Name  uint64 `json:"name"`
}

// epochAt returns the name of an index's epoch, or 0 if that is not known.
func (c *control) epochAt(index uint64) uint64 {
	i := sort.Search(len(c.Epochs), func(i int) bool { return c.Epochs[i].Start > index })
	if i == 0 {
		return 0
	}
	return c.Epochs[i-1].Name
}

// forgot reports whether an index may have had an epoch that is no longer kept. Any other without one is the first release's.
func (c *control) forgot(index uint64) bool {
	return len(c.Epochs) > maxEpochs && index < c.Epochs[0].Start
}

// enterEpoch records the epoch of the entry being applied, if it names one.
func (u *update) enterEpoch(name uint64) {
	if index := u.progress.Applied; name != 0 && name != u.control.epochAt(index) {
		u.changeControl(func(c *control) {
			c.Epochs = append(slices.Clip(c.Epochs[max(0, len(c.Epochs)-maxEpochs):]), epoch{Start: index, Name: name})
		})
	}
}

// announceEpoch comes before the commit, since a read may see the entry from then on, and is marked with its epoch.
func (u *update) announceEpoch() {
	if known, index := u.shard.control.Load(), u.progress.Applied; known != nil && known.epochAt(index) != u.control.epochAt(index) {
		next := *known
		next.Epochs = u.control.Epochs
		u.shard.control.Store(&next)
	}
}

// EpochAt returns the epoch of an entry that has been applied, or 0 if that is not known.
func (s *Shard) EpochAt(index uint64) uint64 {
	if c := s.control.Load(); c != nil {
		return c.epochAt(index)
	}
	return 0
}

// Holds fails with side.ErrAhead unless a mark is among the entries up to applied.
func (s *Shard) Holds(mark side.Mark, applied uint64) error {
	if mark.Commit > applied {
		return fmt.Errorf("%w, which is at %d", side.ErrAhead, applied)
	}
	if c := s.control.Load(); c != nil && mark.Epoch != 0 && !c.forgot(mark.Commit) && c.epochAt(mark.Commit) != mark.Epoch {
		return fmt.Errorf("%w: the log has lost the entry at %d, and used its place again", side.ErrAhead, mark.Commit)
	}
	return nil
}
