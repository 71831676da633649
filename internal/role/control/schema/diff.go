package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// laneSamples is how many keys show whether a table's lanes have changed.
const laneSamples = 64

// replacedText is why a table halts that was dropped or renamed, and made again.
const replacedText = "another table has taken its name, as after a restore from a dump, and the target may hold the only copy of some rows: save those first"

// diff returns what must be done about the tables that differ from the plan.
func (s catalog) diff(now schedule.Situation) migration.Revision {
	r := migration.NewRevision()
	for _, old := range now.Sides.Tables {
		switch t := s.tables[old.Name]; {
		case now.State.Tables[old.Name].Halt != nil:
		case t == nil:
			r.Halt[old.Name] = &plan.Halt{Cause: plan.TableUnfit, Detail: s.why(old.Name)}
		case replaced(old, t):
			r.Halt[old.Name] = &plan.Halt{Cause: plan.TableUnfit, Detail: replacedText}
		case ambiguousNull(now, old, t) != nil:
			r.Halt[old.Name] = &plan.Halt{Cause: plan.TableRedefined, Detail: ambiguousNull(now, old, t).Error()}
		case refusePassing(now, old, t, false) != nil:
			r.Halt[old.Name] = &plan.Halt{Cause: plan.TableRedefined, Detail: refusePassing(now, old, t, false).Error()}
		default:
			followed, halt := false, plan.TableRewritten
			if !s.varied[t.Name] {
				followed, halt = follow(&r, now, old, t)
			}
			if !followed && (halt == plan.TableRedefined || now.State.Live == side.Target) {
				r.Halt[t.Name] = &plan.Halt{Cause: halt}
			} else if !followed {
				r.Define[t.Name], r.Recopy = keptSharded(now, old, mapping.ForNewCopy(t)), append(r.Recopy, t.Name)
				spareUnasked(&r, now.State, old, t)
			}
		}
	}
	return r
}

// follow adds to r what makes the plan's table into the described one with no new copy, or says why nothing can.
func follow(r *migration.Revision, now schedule.Situation, old, described *record.Table) (bool, plan.HaltCause) {
	old, omissions := markOmissions(now, old, described)
	t := copyOf(described)
	s, ok := succeed(old, t)
	if !ok {
		return false, plan.TableRedefined
	}
	rows := max(s.content(now.State), s.followChildren(now))
	if rows > doubtful || s.respellsKey() || !s.inherit() {
		return false, plan.TableRewritten
	}
	if s.keepDefaults(takesEdits(now)); now.State.Live == side.Target {
		s.keepFields()
		ok = !s.rescaled()
	}
	if !ok || len(reusedFields(old, t)) > 0 { // nor could an edit tell which column's value such a field has
		return false, plan.TableRewritten
	}
	if s.writeNullsOfFilled(); !s.widened() && !s.tableRewritten() {
		s.keepVersions()
	}
	if t.Claimed {
		mapping.KeepClaims(s.aligned(record.Pin{}), t)
	}
	if t.Pin = old.Pin; alike(t, old) && rows == intact && !withholds(t) {
		return true, ""
	}
	pin := placement.PinOf(old, now.Sides.Placement)
	edits, ok := s.edits(slices.Concat(old.Key, pin.ShardKey))
	if !ok || len(edits) > 0 && !takesEdits(now) {
		return false, plan.TableRewritten
	}
	aligned := s.aligned(*pin)
	if now.State.Live == side.Target {
		if keepToLiveTarget(now, aligned, t); alike(t, old) && rows == intact {
			return true, ""
		}
	} else if needsNewPlaces(now, aligned, t) || cmp.Or(t.MoneyLocale, "C") != cmp.Or(old.MoneyLocale, "C") {
		return false, plan.TableRewritten
	}
	t.Pin = aligned.Pin
	r.Define[t.Name], r.Followed[t.Name] = t, s.words(rows)
	remade := now.State.Live == side.Source && slices.ContainsFunc(t.Indexes, t.MadeSince(old))
	if s.awaitsFilling() || remade || (omissions || gainsLateCheck(old, t)) && now.State.Live == side.Target || !alike(mapping.NewCodec(t).PlanIndexes(), mapping.NewCodec(old).PlanIndexes()) {
		r.Reindex = append(r.Reindex, t.Name)
	}
	// A key that moves to a lane which is further on misses the changes in between.
	moved := !sameLanes(now.Direction.Standby, old, t)
	if !moved {
		r.Only[t.Name] = withPendingMends(s.explains(), now.State, t.Name)
	}
	if len(edits) > 0 {
		r.Edits[t.Name] = edits // a sweep follows those too
	} else if rows == doubtful || moved {
		r.Resweep = append(r.Resweep, t.Name)
	}
	return true, ""
}

// gainsLateCheck reports whether the validator is to get a check that sound documents may break.
func gainsLateCheck(old, t *record.Table) bool {
	before, after := mapping.NewCodec(old), mapping.NewCodec(t)
	return slices.ContainsFunc(t.Checks, func(check record.Check) bool {
		return check.OfGenerated() && after.Breach(check) != nil && !slices.ContainsFunc(old.Checks, func(was record.Check) bool { return before.Breach(was).String() == after.Breach(check).String() })
	})
}

// alike compares values as the plan stores them.
func alike(a, b any) bool {
	first, _ := json.Marshal(a) // these types always encode
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}

// words completes "followed … of table".
func (s succession) words(rows content) string {
	changed, refitted := slices.Contains(s.places, gone), len(s.t.Retired) != len(s.old.Retired)
	s.pairs(func(was, now *record.Column) {
		changed = changed || was.Name != now.Name || was.Native != now.Native || was.NotNull != now.NotNull
		refitted = refitted || !slices.Equal(was.Field, now.Field) || was.Unfilled != now.Unfilled || was.Withheld != now.Withheld || was.Omitted != now.Omitted || !bytes.Equal(was.Default, now.Default)
	})
	switch {
	case changed:
		return "a change to the columns"
	case len(s.added()) > 0:
		return "new columns"
	case s.storage() == refiled:
		return "a rewrite"
	case s.reordered():
		return "the order of the keys"
	case rows == doubtful, len(s.t.Parts) > len(s.old.Parts):
		return "new partitions, or new values in the types,"
	case !alike(s.t.Indexes, s.old.Indexes) || slices.ContainsFunc(s.t.Indexes, s.t.MadeSince(s.old)):
		return "a change to the indexes"
	case !alike(s.t.Family()[1:], s.old.Family()[1:]):
		return "a change to the embedded tables"
	case !alike(s.t.Checks, s.old.Checks):
		return "a change to the checks"
	case refitted:
		return "a change to the fields or their defaults"
	}
	return "a change to the description"
}

// takesEdits reports whether the documents can be changed where they are.
func takesEdits(now schedule.Situation) bool {
	return now.Sides.Target.As.Editor != nil && now.State.Live == side.Source
}

// fits compares the old placement with the one that a new copy would give t.
func fits(now schedule.Situation, old, t *record.Table) bool {
	indexer := now.Sides.Target.As.Indexer
	unpinned := *t
	unpinned.Pin = nil
	return indexer == nil || indexer.Fits(old, &unpinned)
}

func sameLanes(standby side.Side, old, t *record.Table) bool {
	for i := range laneSamples {
		if key := record.ForeignKey(fmt.Sprint(i)); standby.LaneOf(old, key) != standby.LaneOf(t, key) {
			return false
		}
	}
	return true
}

// keepToLiveTarget holds back from t what only a new copy could give a target that is live. It is followed after a rollback.
func keepToLiveTarget(now schedule.Situation, old, t *record.Table) {
	if old.MoneyLocale != "" || len(t.Columns) == len(now.Sides.Table(t.Name).Columns) {
		t.MoneyLocale = old.MoneyLocale
	}
	fitting := fits(now, old, t)
	for i, index := range t.Indexes {
		if !fitting && index.Unique && !slices.ContainsFunc(old.Indexes, func(kept record.Index) bool { return alike(kept, index) }) {
			t.Indexes[i] = record.Index{Name: index.Name, Columns: index.Columns}
			t.Lose(record.Rule{Name: index.Name, Reason: "the live collection is sharded on other fields", Collides: true})
		}
	}
	holdReplacedRules(now, old, t)
	withhold(now, t)
}
