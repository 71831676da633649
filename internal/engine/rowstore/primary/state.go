package primary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const maxEpochs = 4096

// state is the primary as of one log index. It is never changed once published.
type state struct {
	index uint64
	// identity is drawn by the first leader, and stays with the data wherever that goes.
	identity uint64
	// epochs says where each recent epoch starts. Two logs that have the same
	// epoch at an index have the same entries up to it, which is how a storage
	// node's position shows that the primary has gone back in time.
	epochs       []*rowpb.Point
	tables       layout.Tables
	catalogIndex uint64
	control      *rowpb.Control
	guard        wire.Guard
	cursors      side.Cursors
	spool        spool
	retention    *rowpb.Retention

	// urgentIndex is the index of the last fence record.
	urgentIndex uint64
	// replaced is closed by the next state, and urgent by the next with a fence record.
	replaced, urgent chan struct{}
}

// epochAt returns the epoch of an index, or 0 if that is no longer known.
func (s *state) epochAt(index uint64) uint64 {
	i := sort.Search(len(s.epochs), func(i int) bool { return s.epochs[i].Index > index })
	if i == 0 {
		return 0
	}
	return s.epochs[i-1].Epoch
}

func (s *state) point(index uint64) *rowpb.Point {
	return &rowpb.Point{Index: index, Epoch: s.epochAt(index)}
}

// holds checks that a reader's place is in this log. Its epoch may be unset.
func (s *state) holds(index, epoch uint64) error {
	switch own := s.epochAt(index); {
	case index > s.index:
		return fmt.Errorf("%w, which is at %d", side.ErrAhead, s.index)
	case epoch == 0 || epoch == own:
		return nil
	case own == 0:
		return side.ErrHistoryLost
	}
	return fmt.Errorf("%w: the log has lost the entry at %d, and used its place again", side.ErrAhead, index)
}

func (s *state) fence() side.Fence { return wire.ToFence(s.control.GetFence()) }

// inMigration checks that a command belongs to the migration under way.
func (s *state) inMigration(id string) error {
	if id == "" || id != s.control.GetMigration() {
		return side.ErrNotPrepared
	}
	return nil
}

// apply changes a state that is not yet published. A new leader's empty entry is nil.
func (s *state) apply(index uint64, entry *rowpb.Entry, groups int) (err error) {
	s.index = index
	if entry == nil {
		s.startEpoch(s.epochAt(index) + 1)
		return nil
	}
	if entry.Epoch != 0 {
		s.startEpoch(entry.Epoch)
		s.identity = cmp.Or(entry.Identity, s.identity, entry.Epoch)
		return checkGroups(entry.Groups, groups)
	}
	if len(entry.Tables) > 0 {
		if s.tables, err = s.tables.With(entry.Tables, groups); err != nil {
			return err
		}
		s.catalogIndex = index
	}
	if len(entry.Cursors) > 0 {
		s.cursors = maps.Clone(s.cursors)
		wire.StoreCursors(s.cursors, entry.Cursors)
	}
	if len(entry.Spooled) > 0 {
		s.spool = s.spool.with(index, entry.Spooled)
	}
	if entry.Control != nil {
		s.setControl(entry.Control)
	}
	if entry.Retention != nil {
		s.retention = entry.Retention
	}
	if entry.Urgent {
		s.urgentIndex = index
	}
	return nil
}

func (s *state) startEpoch(epoch uint64) {
	kept := s.epochs[max(0, len(s.epochs)-maxEpochs):]
	s.epochs = append(slices.Clip(kept), &rowpb.Point{Index: s.index, Epoch: epoch})
}

func (s *state) setControl(control *rowpb.Control) {
	another := control.Migration != s.control.GetMigration()
	if another {
		s.cursors = side.Cursors{}
	}
	if another || s.spool.epoch <= control.SpoolDropped {
		s.spool = spool{}
	}
	if another || !slices.Equal(control.Tables, s.control.GetTables()) {
		s.guard, s.catalogIndex = wire.NewGuard(control), s.index
	}
	s.control = control
}

func checkGroups(stored uint32, configured int) error {
	if int(stored) != configured {
		return fmt.Errorf("the row store was made with %d storage groups, and cannot run with %d", stored, configured)
	}
	return nil
}

func (s *state) storedTables(after int) (tables []*rowpb.Table) {
	for _, t := range s.tables[min(after, len(s.tables)):] {
		tables = append(tables, t.Stored)
	}
	return tables
}

func (s *state) message(groups int) *rowpb.State {
	return &rowpb.State{
		Index: s.index, Groups: uint32(groups), Epochs: s.epochs, Tables: s.storedTables(0), CatalogIndex: s.catalogIndex,
		Control: s.control, Cursors: wire.FromCursors(s.cursors), Retention: s.retention, Identity: s.identity, Spool: s.spool.message(),
	}
}

// firstNamed returns the earliest epoch that a leader named. It is the identity
// of a store that was born without one, so that its earlier backups have the same.
func firstNamed(epochs []*rowpb.Point) uint64 {
	for i, start := range epochs {
		if start.Epoch != uint64(i+1) { // The empty entries of the first elections count from 1.
			return start.Epoch
		}
	}
	return 0
}

func stateOf(m *rowpb.State, groups int) (s *state, err error) {
	if err := checkGroups(m.Groups, groups); err != nil {
		return nil, err
	}
	s = &state{
		index: m.Index, epochs: m.Epochs, catalogIndex: m.CatalogIndex, control: m.Control,
		guard: wire.NewGuard(m.Control), cursors: side.Cursors{}, retention: m.Retention,
		identity: cmp.Or(m.Identity, firstNamed(m.Epochs)), spool: spoolOf(m.Spool),
	}
	wire.StoreCursors(s.cursors, m.Cursors)
	s.tables, err = s.tables.With(m.Tables, groups)
	return s, err
}
