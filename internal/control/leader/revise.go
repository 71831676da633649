package leader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// revision is a change to the plan's tables and to what is done with them.
type revision struct {
	// define has new definitions, and nil for a table that leaves the plan.
	define map[string]*record.Table
	recopy []string
	// resweep has redefined tables that a repairing sweep must go over.
	resweep []string
	halt    map[string]string
	// restart starts everything again from the head of the log.
	restart bool
}

func newRevision() revision {
	return revision{define: map[string]*record.Table{}, halt: map[string]string{}}
}

// names lists the tables that the revision touches.
func (r revision) names() []string {
	names := slices.Concat(slices.Collect(maps.Keys(r.define)), slices.Collect(maps.Keys(r.halt)), r.recopy)
	slices.Sort(names)
	return slices.Compact(names)
}

// readTries outlasts the pooled connections that a restart of the source has broken.
const readTries = 5

var errOvertaken = errors.New("the migration changed meanwhile; try again")

// revise reads the schema, asks decide what to do, and does it, all under the
// generation of the given situation.
func (l *Leader) revise(ctx context.Context, now schedule.Situation, decide func(schedule.Situation, schema) (revision, error)) error {
	if err := l.revising.Acquire(ctx); err != nil {
		return err
	}
	defer l.revising.Release()
	s, err := readSchema(ctx, now.Sides)
	for try := 1; err != nil && try < readTries; try++ {
		s, err = readSchema(ctx, now.Sides)
	}
	if err != nil {
		return err
	}
	r, err := decide(now, s)
	if err != nil || len(r.names()) == 0 && !r.restart {
		return err
	}
	if state := l.term.Latest(); state.Generation != now.State.Generation || state.Switch != nil {
		return errOvertaken
	}
	revised, err := l.reshape(ctx, now, r)
	if err != nil {
		return err
	}
	if r.restart {
		// The operator accepts the live side as it is.
		if err := l.acceptSides(ctx, now); err != nil {
			return err
		}
	}
	if err := wipeLeavers(ctx, now, r); err != nil {
		return err
	}
	var skip map[side.Role]side.Positions
	if len(r.recopy) > 0 {
		if skip, err = bothHeads(ctx, now.Sides); err != nil {
			return err
		}
	}
	return l.change(ctx, now, func(e *records.Edit) error {
		if e.Generation != now.State.Generation || e.Switch != nil {
			return errOvertaken
		}
		r.apply(e, revised, skip)
		return nil
	})
}

// reshape prepares both sides for the new definitions, and returns the plan
// that has them, or nil if there are none.
func (l *Leader) reshape(ctx context.Context, now schedule.Situation, r revision) (*plan.Plan, error) {
	if len(r.define) == 0 && len(r.recopy) > 0 {
		// A collection that was dropped and made again has lost what its log needs.
		return nil, now.Sides.Target.Reshape(ctx)
	} else if len(r.define) == 0 {
		return nil, nil
	}
	tables := maps.Clone(r.define)
	for _, t := range now.Sides.Tables {
		if _, redefined := tables[t.Name]; !redefined {
			tables[t.Name] = t
		}
	}
	revised := *now.Sides.Plan
	revised.Revision, revised.Tables = revised.Revision+1, nil
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if tables[name] != nil {
			revised.Tables = append(revised.Tables, tables[name])
		}
	}
	sides, err := revised.Open(ctx, l.steward.Open)
	if err != nil {
		return nil, err
	}
	defer sides.Close()
	err = onBothSides(func(role side.Role) error {
		s := sides.Side(role)
		err := s.Reshape(ctx)
		if errors.Is(err, side.ErrNotPrepared) && r.restart {
			// While the migration is halted, nothing else takes back a shard that lost its disk.
			err = errors.Join(s.Prepare(ctx), s.Reshape(ctx))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, t := range revised.Tables {
		if now.Sides.Table(t.Name) == nil {
			if err := refuseOccupied(ctx, sides.Target, t); err != nil {
				return nil, err
			}
		}
	}
	return &revised, nil
}

// refuseOccupied keeps a new table's copy from wiping documents that are somebody else's.
func refuseOccupied(ctx context.Context, target side.Side, t *record.Table) error {
	for request := (side.ScanRequest{Table: t, MaxBytes: 1, KeysOnly: true}); ; {
		chunk, err := target.Scan(ctx, request)
		switch {
		case err != nil:
			return err
		case len(chunk.Entries) > 0:
			return fmt.Errorf("table %q is new, and the target's collection %q is not empty; empty it", t.Name, t.Collection)
		case chunk.Last:
			return nil
		}
		request.Range = chunk.Rest
	}
}

func (r revision) apply(e *records.Edit, revised *plan.Plan, skip map[side.Role]side.Positions) {
	e.Generation++
	if revised != nil {
		e.Plan, e.PlanRevision = revised, revised.Revision
	}
	if e.Tables == nil || r.restart {
		e.Tables = map[string]plan.TableState{}
	}
	var texts []string
	for _, name := range r.names() {
		switch t, redefined := r.define[name]; {
		case r.halt[name] != "":
			e.Tables[name] = plan.TableState{Halt: r.halt[name]}
			texts = append(texts, fmt.Sprintf("halted table %q: %s", name, r.halt[name]))
		case redefined && t == nil:
			delete(e.Tables, name)
			texts = append(texts, fmt.Sprintf("left out table %q, which no longer exists, and removed its documents", name))
		case slices.Contains(r.resweep, name):
			texts = append(texts, fmt.Sprintf("followed new values in the types of table %q", name))
		case slices.Contains(r.recopy, name):
			e.Tables[name] = plan.TableState{Skip: skip}
			texts = append(texts, fmt.Sprintf("bringing table %q over again", name))
		case !r.restart:
			texts = append(texts, fmt.Sprintf("followed new columns of table %q", name))
		}
	}
	if len(r.recopy) > 0 {
		e.AddJob(bringOver(e.State, plan.Job{Tables: r.recopy, After: skip[e.Live]}))
	}
	if len(r.resweep) > 0 {
		e.AddJob(plan.Job{Kind: plan.Sweep, Tables: r.resweep, Repair: true})
	}
	if r.restart {
		e.Halt, e.LiveLoss, e.Jobs = "", false, nil
		e.AddJob(plan.Job{Kind: plan.Reset})
		texts = append(texts, "bringing everything over again")
	}
	e.Event.Text = strings.Join(texts, "; ")
}

// Recopy implements api.Recopy.
func (l *Leader) Recopy(ctx context.Context, request api.RecopyRequest) (api.Nothing, error) {
	for {
		now, err := l.running(ctx)
		if err != nil {
			return api.Nothing{}, err
		}
		if now.State.Switch != nil {
			return api.Nothing{}, errors.New("a switch is under way")
		}
		halting := false
		err = l.revise(ctx, now, func(now schedule.Situation, s schema) (revision, error) {
			if err := s.findUnfit(ctx, now.Sides.Source); err != nil {
				return revision{}, err
			}
			r, err := s.recopy(now, request.Tables)
			if first := haltLeavers(now, s, r); len(first.halt) > 0 {
				halting, r = true, first
			}
			return r, err
		})
		if !errors.Is(err, errOvertaken) && (err != nil || !halting) {
			return api.Nothing{}, err
		}
	}
}

// recopy returns the revision that brings over the named tables, or everything.
func (s schema) recopy(now schedule.Situation, names []string) (revision, error) {
	r := newRevision()
	if r.restart = len(names) == 0; r.restart {
		for _, t := range now.Sides.Tables {
			names = append(names, t.Name)
		}
	} else if now.State.Halt != "" {
		return r, errors.New("the whole migration is halted; run `tidemark recopy` with no table")
	}
	for _, name := range names {
		old, t := now.Sides.Table(name), s.tables[name]
		switch {
		case old == nil:
			return r, fmt.Errorf("table %q is not in the migration", name)
		case t == nil && s.unfit[name]:
			return r, fmt.Errorf("table %q cannot be migrated: %s", name, s.why(name))
		case t == nil && now.State.Live == side.Target:
			return r, fmt.Errorf("table %q is live on the target and gone from the source; create it there again", name)
		case t == nil || t.Revision != old.Revision || len(t.Columns) != len(old.Columns) || !extends(t, old):
			r.define[name] = t
		}
		if t != nil && !r.restart && !slices.Contains(r.recopy, name) {
			r.recopy = append(r.recopy, name)
		}
	}
	return r, nil
}
