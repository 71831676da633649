package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const maxTables = 1 << 16

// Command does one thing that is not an application's transaction.
func (n *node) Command(ctx context.Context, request *rowpb.CommandRequest) (*rowpb.CommandReply, error) {
	if n.sequencer.Load() == nil {
		return nil, n.notLeader()
	}
	reply := new(rowpb.CommandReply)
	work, refusal := n.workOf(request, reply)
	if refusal == nil {
		if refusal = n.lostData(); refusal != nil {
			// The storage nodes are also ahead of a leader that has been deposed.
			if _, err := n.current(ctx); err != nil {
				return nil, err
			}
		}
	}
	if refusal == nil {
		r, err := n.sequence(ctx, func(r *round) { refusal, r.decided = work(r), true })
		if err == nil {
			err = r.wait()
		}
		if err != nil {
			return nil, err
		}
		horizons := n.state.Load().spool.Horizons(int(request.GetAppendSpool().GetStreams()))
		reply.Index, reply.Cut, reply.Highest = r.index, uint64(horizons.Cut), uint64(horizons.Highest)
	}
	reply.Refusal = wire.Refuse(refusal)
	return reply, nil
}

// workOf checks what it can of a command outside the sequencer, and returns the rest.
func (n *node) workOf(request *rowpb.CommandRequest, reply *rowpb.CommandReply) (func(*round) error, error) {
	id := request.Migration
	migrating := func(work func(*round) error) func(*round) error {
		return func(r *round) error {
			if err := r.state.inMigration(id); err != nil {
				return err
			}
			return work(r)
		}
	}
	switch c := request.Command.(type) {
	case *rowpb.CommandRequest_CreateTables:
		tables, err := n.decodeTables(c.CreateTables.GetTables())
		return func(r *round) error { return r.createTables(tables) }, err
	case *rowpb.CommandRequest_Prepare:
		return func(r *round) error { return r.prepare(id, c.Prepare) }, nil
	case *rowpb.CommandRequest_Reshape:
		return migrating(func(r *round) error { return r.cover(r.control(), c.Reshape.GetTables()) }), nil
	case *rowpb.CommandRequest_Retire:
		return func(r *round) error { r.retire(id, c.Retire.GetLive()); return nil }, nil
	case *rowpb.CommandRequest_MoveFence:
		return migrating(func(r *round) error { return r.moveFence(wire.ToFence(c.MoveFence)) }), nil
	case *rowpb.CommandRequest_Release:
		return migrating(func(r *round) error { r.release(c.Release); return nil }), nil
	case *rowpb.CommandRequest_SetCursors:
		return migrating(func(r *round) error { return r.setCursors(c.SetCursors.GetCursors()) }), nil
	case *rowpb.CommandRequest_Apply:
		changes, err := n.decodeWrites(c.Apply.GetChanges(), reply)
		return migrating(func(r *round) error { return r.replay(c.Apply, changes) }), err
	case *rowpb.CommandRequest_AppendSpool:
		return migrating(func(r *round) error { return r.appendSpool(c.AppendSpool) }), nil
	case *rowpb.CommandRequest_CloseSpool, *rowpb.CommandRequest_DropSpool:
		return migrating(func(r *round) error { r.endSpool(request.GetCloseSpool(), request.GetDropSpool()); return nil }), nil
	case *rowpb.CommandRequest_Tamper:
		if !n.config.AllowTamper {
			return nil, wire.ErrNoTamper
		}
		changes, err := n.decodeWrites(c.Tamper.GetChanges(), reply)
		return func(r *round) error { return r.write(wire.First, changes) }, err
	case *rowpb.CommandRequest_DropCache:
		return func(r *round) error { r.dropCache, r.ended = true, true; return nil }, nil
	}
	return nil, errors.New("the primary does not know the command")
}

func (n *node) decodeTables(stored []*rowpb.Table) (tables []*layout.Table, err error) {
	for _, s := range stored {
		t, err := layout.NewTable(s, len(n.storage))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
		tables = append(tables, t)
	}
	return tables, nil
}

// createTables makes those of the tables that do not exist, or none. Each
// starts where the last table's Stride ends.
func (r *round) createTables(tables []*layout.Table) error {
	byName, next := map[string]*layout.Table{}, 0
	for _, t := range r.state.tables {
		byName[t.Shape.Name], next = t, next+t.Stride()
	}
	var created []*rowpb.Table
	for _, t := range tables {
		if old := byName[t.Shape.Name]; old != nil {
			if !t.Restates(old) {
				return fmt.Errorf("table %q: %w", t.Shape.Name, side.ErrTableExists)
			}
			continue
		}
		t.Stored.Id = uint32(len(r.state.tables) + len(created) + 1)
		if t.Stored.FirstGroup = uint32(next); t.Stored.DefaultSplits {
			t.Stored.FirstGroup = t.Stored.Id // most of its ranges will stay empty
		}
		byName[t.Shape.Name], next, created = t, next+t.Stride(), append(created, t.Stored)
	}
	if len(r.state.tables)+len(created) > maxTables {
		return fmt.Errorf("%w: the row store holds at most %d tables", side.ErrInvalid, maxTables)
	}
	r.entry.Tables, r.ended = created, true
	return nil
}

// control returns a copy of the control record, for setControl.
func (r *round) control() *rowpb.Control {
	control := new(rowpb.Control)
	if r.state.control != nil {
		proto.Merge(control, r.state.control)
	}
	return control
}

func (r *round) setControl(control *rowpb.Control) { r.entry.Control, r.ended = control, true }

func (r *round) prepare(id string, cover *rowpb.Cover) error {
	control := r.control()
	switch {
	case id == "":
		return errors.New("no migration was named")
	case control.Migration == id:
		return nil
	case control.Migration != "":
		return fmt.Errorf("the row store is in migration %s: finish or abort that first", control.Migration)
	case slices.Contains(control.Finished, id):
		return fmt.Errorf("the row store has left migration %s", id)
	}
	step := side.Live
	if cover.GetClosed() {
		step = side.Closed
	}
	control.Migration, control.Fence = id, wire.FromFence(side.Fence{Step: step})
	control.SpoolClosedBy, control.SpoolDropped = 0, 0
	r.release(r.state.index)
	return r.cover(control, cover.GetTables())
}

// cover brings more tables under the migration's fence.
func (r *round) cover(control *rowpb.Control, tables []uint32) error {
	for _, id := range tables {
		if r.state.tables.ByID(id) == nil {
			return fmt.Errorf("there is no table %d", id)
		}
		if r.state.guard.Retired(id) {
			return fmt.Errorf("table %q is retired: an earlier migration has moved it away", r.state.tables.ByID(id).Shape.Name)
		}
	}
	control.Tables = slices.Compact(slices.Sorted(slices.Values(append(control.Tables, tables...))))
	r.setControl(control)
	return nil
}

func (r *round) retire(id string, live bool) {
	control := r.control()
	if id == "" || slices.Contains(control.Finished, id) {
		return
	}
	// Even if the store is not in the migration, a Prepare may still be on its way.
	control.Finished = append(control.Finished, id)
	if control.Migration == id {
		if !live {
			control.RetiredTables, control.RetiredAttempt = append(control.RetiredTables, control.Tables...), control.Fence.Attempt
		}
		control.Migration, control.Tables, control.Fence = "", nil, nil
	}
	r.setControl(control)
}

// moveFence logs a fence record even if the fence is the same, so that there is
// a position to return which the log's readers reach at once.
func (r *round) moveFence(to side.Fence) error {
	if to.Step < side.Frozen || to.Step > side.Retired {
		return fmt.Errorf("a fence has no step %d", to.Step)
	}
	if fence := r.state.fence(); !fence.Admits(to) {
		return &side.FencedError{Fence: fence}
	}
	control := r.control()
	control.Fence = wire.FromFence(to)
	r.setControl(control)
	r.entry.Urgent = true
	return nil
}
