package shard

import (
	"encoding/binary"
	"errors"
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

// forgot reports whether an index may have had an epoch that is no longer among the latest. Any other without one is the first release's.
func (c *control) forgot(index uint64) bool {
	return len(c.Epochs) > maxEpochs && index < c.Epochs[0].Start
}

// enterEpoch records the epoch of the entry being applied, if it names one.
func (u *update) enterEpoch(name uint64) {
	if index := u.progress.Applied; name != 0 && name != u.control.epochAt(index) {
		if epochs := u.control.Epochs; len(epochs) > maxEpochs {
			u.set(epochKey(epochs[0].Start), binary.BigEndian.AppendUint64(nil, epochs[0].Name))
		}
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
	c := s.control.Load()
	if c == nil || mark.Epoch == 0 {
		return nil
	}
	name := c.epochAt(mark.Commit)
	if c.forgot(mark.Commit) {
		var err error
		if name, err = s.earlierEpochAt(mark.Commit); err != nil || name == 0 {
			return err
		}
	}
	if name != mark.Epoch {
		return fmt.Errorf("%w: the log has lost the entry at %d, and used its place again", side.ErrAhead, mark.Commit)
	}
	return nil
}

func epochKey(start uint64) []byte { return binary.BigEndian.AppendUint64(epochSpace.first(), start) }

// earlierEpochAt looks among the epochs before the latest. It returns 0 for one that v0.5.0 or earlier dropped.
func (s *Shard) earlierEpochAt(index uint64) (uint64, error) {
	return read(s, func(v view) (name uint64, _ error) {
		it, err := bounds{epochSpace.first(), epochKey(index + 1)}.iterate(v)
		if err != nil {
			return 0, err
		}
		if it.Last() {
			_, err = binary.Decode(it.Value(), binary.BigEndian, &name)
		}
		return name, errors.Join(err, it.Close())
	})
}
