package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// readTries outlasts the pooled connections that a restart of the source's machine has broken.
const readTries = 5

// revise reads the schema, asks decide what to do, and does it, all under the
// generation of the given situation.
func (f *Follower) revise(ctx context.Context, now schedule.Situation, decide func(schedule.Situation, catalog) (migration.Revision, error)) error {
	return f.reviseBy(ctx, now, decide, func(revised migration.Revised) error { return f.term.Decide(ctx, now, revised) })
}

// reviseBy is revise for a caller that stores the revision itself, once both sides are ready for it.
func (f *Follower) reviseBy(ctx context.Context, now schedule.Situation, decide func(schedule.Situation, catalog) (migration.Revision, error), store func(migration.Revised) error) error {
	if err := f.revising.Acquire(ctx); err != nil {
		return err
	}
	defer f.revising.Release()
	if !now.Sides.Matches(f.term.Latest().State) { // it waited for another revision, which has closed these sides
		return migration.ErrOvertaken
	}
	r, err := decideOnCatalog(ctx, now, decide)
	if err != nil || changesNothing(r) {
		return err
	}
	if len(r.Define) > 0 { // A new plan must not be made from one that the record has gone back to.
		if err := f.warden.ConfirmPlan(ctx, now); err != nil {
			return err
		}
	}
	if state := f.term.Latest(); state.Generation != now.State.Generation || state.Switch != nil {
		return migration.ErrOvertaken
	}
	if err := f.keepBeforeFollowing(ctx, now, r); err != nil {
		return err
	}
	if err := f.padBeforeFollowing(ctx, now, &r); err != nil {
		return err
	}
	revised, err := f.reshape(ctx, now, r)
	if err != nil {
		return err
	}
	if revised == nil && r.Restart && now.Sides.Source.As.TableCreator != nil {
		// A row store that has lost tables gives their ids to others. Under a new revision every node opens it afresh.
		revised = new(*now.Sides.Plan)
		revised.Revision = max(revised.Revision, now.State.MissedRevision()) + 1
	}
	var bookmark uint64
	if r.Restart {
		if bookmark, err = f.warden.BookmarkToRecopy(ctx, now, r.AsItIs); err != nil {
			return err
		}
		// The operator accepts the live side as it is.
		if err := f.warden.AcceptSides(ctx, now); err != nil {
			return err
		}
	}
	var schemaMark uint64
	if revised != nil || r.Restart {
		if schemaMark, err = warden.MarkSchema(ctx, now, r.Restart); err != nil {
			return err
		}
	}
	if err := wipeLeavers(ctx, now, r); err != nil {
		return err
	}
	var heads map[side.Role]side.Positions
	if len(r.Recopy)+len(r.Resweep)+len(r.Edits) > 0 {
		if heads, err = duty.BothHeads(ctx, now.Sides); err != nil {
			return err
		}
	}
	return store(migration.Revised{Revision: r, Generation: now.State.Generation, Plan: revised, Heads: heads, Bookmark: bookmark, SchemaMark: schemaMark, Moves: fieldMoves(now, r)})
}

func changesNothing(r migration.Revision) bool { return len(r.Names()) == 0 && !r.Restart }

var errNothingToFollow = errors.New("there is nothing to follow")

// decideOnCatalog returns a revision that changes something only once no failover of the source can undo the schema that called for it.
func decideOnCatalog(ctx context.Context, now schedule.Situation, decide func(schedule.Situation, catalog) (migration.Revision, error)) (r migration.Revision, refusal error) {
	err := retry.Quick.Times(ctx, readTries, func() error {
		err := now.Sides.Source.ReadKept(ctx, func() error {
			s, err := readCatalog(ctx, now)
			if err != nil {
				return err
			} else if r, refusal = decide(now, s); refusal != nil || changesNothing(r) {
				return errNothingToFollow
			}
			return nil
		})
		if errors.Is(err, errNothingToFollow) {
			return nil
		}
		return err
	})
	return r, cmp.Or(err, refusal)
}

// reshape prepares both sides for the new definitions, and returns the plan
// that has them, or nil if there are none.
func (f *Follower) reshape(ctx context.Context, now schedule.Situation, r migration.Revision) (*plan.Plan, error) {
	// A live target whose loss is accepted serves before it is reset, so it must have every table by then.
	accepted := r.Restart && r.AsItIs && now.State.Live == side.Target
	if len(r.Define) == 0 && (len(r.Recopy)+len(r.Reindex) > 0 || accepted) {
		// A collection that was dropped and made again has lost what its log needs, and a backup may lack it.
		if err := now.Sides.Target.Reshape(ctx); !r.Restart || !errors.Is(err, side.ErrNotPrepared) {
			return nil, err
		}
		return nil, nil // the reset prepares it
	} else if len(r.Define) == 0 {
		return nil, nil
	}
	if err := endFormerNames(ctx, now.Sides.Source, r); err != nil {
		return nil, err
	}
	revised := redefined(now.Sides.Plan, r)
	revised.Revision = max(revised.Revision, now.State.MissedRevision())
	sides, err := revised.Open(ctx, f.term.Open)
	if err != nil {
		return nil, err
	}
	defer sides.Close()
	err = duty.OnBothSides(func(role side.Role) error {
		if onlyAcceptsRisks(now, r) {
			return nil
		}
		s := sides.Side(role)
		err := s.Reshape(ctx)
		if errors.Is(err, side.ErrNotPrepared) && r.Restart {
			// While the migration is halted, nothing else takes back a shard that lost its disk.
			err = errors.Join(f.warden.Enlist(ctx, sides, role), s.Reshape(ctx))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, t := range revised.Tables {
		if now.Sides.Table(t.Name) == nil && slices.Contains(r.Recopy, t.Name) {
			if err := refuseLoss(ctx, sides, now.State.Live, t); err != nil {
				return nil, err
			}
		}
	}
	if revised.Bans, err = bansOf(ctx, sides); err != nil {
		return nil, err
	}
	if onlyCovers(now, r) {
		revised.KeepNextQuiet()
	}
	// Only now, since a side must not hear of a revision that may never be stored.
	// One that stands in for lost ones takes the last one's number, so that the latest control disks can still be put back.
	revised.Revision = max(revised.Revision, now.Sides.Revision+1)
	return revised, nil
}

// redefined returns a copy of a plan with a revision's tables.
func redefined(p *plan.Plan, r migration.Revision) *plan.Plan {
	tables := map[string]*record.Table{}
	for _, t := range p.Tables {
		tables[t.Name] = t
	}
	maps.Copy(tables, r.Define)
	revised := *p
	revised.Tables = nil
	revised.Unsettle(func(o plan.Owned) bool { return o.Table == nil && tables[o.Name] != nil })
	for _, t := range p.Tables {
		if tables[t.Name] == nil { // another database's table of that name must not take its place
			revised.ForgetElsewhere(t)
		}
		if slices.Contains(r.Dropped, t.Name) {
			for _, member := range t.Family() {
				revised.ExcludeDropped(member.Name, slices.Contains(r.Left, t.Collection))
			}
		} else if slices.Contains(r.Exclude, t.Name) {
			revised.Exclude(t)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if tables[name] != nil {
			revised.Tables = append(revised.Tables, tables[name])
		}
	}
	return &revised
}

// refuseLoss keeps a new table, now under the fences, from losing what the standby holds of it.
func refuseLoss(ctx context.Context, sides *plan.Sides, live side.Role, t *record.Table) error {
	if live == side.Source {
		return refuseOccupied(ctx, sides.Target, t)
	}
	why, err := rowAtRisk(ctx, sides, t)
	if why != "" {
		return private.Errorf("table %q: %s", t.Name, private.Data(why))
	}
	return err
}

// refuseOccupied keeps a new table's copy from wiping documents that are somebody else's.
func refuseOccupied(ctx context.Context, target side.Side, t *record.Table) error {
	entries, err := firstEntries(ctx, target, side.ScanRequest{Table: t, MaxBytes: 1, KeysOnly: true})
	if len(entries) > 0 {
		return fmt.Errorf("table %q is new, and the target's collection %q is not empty; empty it", t.Name, t.Collection)
	}
	return err
}

// Recopy implements api.Recopy.
func (f *Follower) Recopy(ctx context.Context, request api.RecopyRequest) (api.Nothing, error) {
	if request.AsStored {
		defer f.warden.LetOpen()()
	}
	for {
		if err := cmp.Or(f.warden.InspectRecord(ctx), f.term.NoteWipes(ctx)); err != nil {
			return api.Nothing{}, err
		}
		now, err := f.term.Running(ctx)
		if err != nil {
			return api.Nothing{}, err
		}
		for i, name := range request.Tables {
			request.Tables[i], _ = now.Sides.File.Mapping.RootOf(name)
		}
		if err := f.refuseRecopy(ctx, now, request); err != nil {
			return api.Nothing{}, err
		}
		halting := false
		err = f.reviseIndexes(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) {
			if err := s.findUnfit(ctx, now.Sides.Source); err != nil {
				return migration.Revision{}, err
			}
			behind, err := f.tablesBehind(ctx, now, s, request)
			if err != nil {
				return migration.Revision{}, err
			}
			r, err := s.recopy(ctx, now, request, behind)
			if first := haltLeavers(now, s.why, r); len(first.Halt) > 0 {
				halting, r = true, first
			} else if err == nil {
				r.Asked, r.AsItIs = true, slices.Contains(request.AcceptLoss, string(now.State.Live))
				r.Excluded, r.Excluded.AcceptLoss = request.Excluded, request.AcceptLoss
				r.Numbers = numbersOf(request)
				if !r.AsItIs {
					r.Spare, err = s.scrutinies(now, r, request), f.spareLastCopies(ctx, now, s, request)
				} else if r.Restart {
					err = refuseOlderFields(ctx, now, request)
				}
			}
			return r, err
		})
		if !errors.Is(err, migration.ErrOvertaken) && (err != nil || !halting) {
			return api.Nothing{}, err
		}
	}
}

// refuseRecopy has the refusals that need no look at the migration's tables.
func (f *Follower) refuseRecopy(ctx context.Context, now schedule.Situation, request api.RecopyRequest) error {
	if err := refuseOverExcluded(now, request); err != nil {
		return err
	}
	if err := refuseOverNumbers(ctx, now, request); err != nil {
		return err
	}
	switch {
	case now.State.Halt.Is(plan.RecordBehind):
		return errors.New(now.State.Halt.String())
	case now.State.Switch != nil:
		return errors.New("a switch is under way")
	case len(request.Tables) > 0 || request.AsStored:
		return nil
	}
	return f.warden.RefuseOlderWaves(ctx, now.Sides.Plan, now.Sides.Past)
}

// recopy returns the revision that brings over the named tables, or everything.
// The columns of those that are behind are known by their names.
func (s catalog) recopy(ctx context.Context, now schedule.Situation, request api.RecopyRequest, behind []string) (migration.Revision, error) {
	r, names := migration.NewRevision(), request.Tables
	if err := s.chooseFields(now, request); err != nil {
		return r, err
	}
	if r.Restart = len(names) == 0; r.Restart {
		for _, t := range now.Sides.Tables {
			names = append(names, t.Name)
		}
	} else if now.State.Halt != nil {
		return r, errors.New("the whole migration is halted; run `tidemark recopy` with no table")
	}
	for _, name := range names {
		old, t := now.Sides.Table(name), s.tables[name]
		switch {
		case old == nil:
			return r, fmt.Errorf("table %q is not in the migration", name)
		case t == nil && (s.unfit[name] || now.State.Live == side.Target && !s.lacks(name)):
			return r, fmt.Errorf("table %q cannot be migrated: %s", name, s.why(name))
		case t == nil && now.State.Live == side.Target:
			return r, fmt.Errorf("table %q is live on the target and gone from the source; create it there again, or leave its documents on the target with `%s`", name, leaveCommand(name))
		case t == nil:
			r.Define[name] = nil
		default:
			if slices.Contains(behind, name) {
				old = byName(old, t)
			}
			if defined, err := s.definitionToRecopy(ctx, now, old, request); err != nil {
				return r, err
			} else if defined != nil {
				r.Define[name] = defined
			}
		}
		if err := s.refuseForgetting(now, old, names); err != nil {
			return r, err
		}
		if t != nil && !r.Restart && !slices.Contains(r.Recopy, name) {
			r.Recopy = append(r.Recopy, name)
		}
		// A live target that has gone back may lack indexes, and no copy builds them.
		if r.Restart && now.State.Live == side.Target && now.Sides.Target.As.Indexer != nil && slices.Contains(request.AcceptLoss, string(side.Target)) {
			r.Reindex = append(r.Reindex, name)
		}
	}
	return r, nil
}
