package records_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// releasedPlan has every field by which v0.6.0 said who owns a table.
const releasedPlan = `{"migration":"m","revision":1,"file":{"source":{"url":"postgres://a/db"},"target":{"url":"mongodb://me:secret@b/db"}},
	"tables":[{"name":"own","collection":"own"}],
	"moved":[{"name":"bound","collection":"bound"},{"name":"unbound","collection":"unbound"},{"name":"unnoted","collection":"unnoted"}],
	"moved_users":{"bound":["shop"],"unbound":null},
	"closed":["bound","far"],
	"past":[{"migration":"first","live":"target","moved":["bound"]}],
	"aborted":[{"tables":[{"name":"tried"}],"users":["clerk"]},{"tables":[{"name":"left"}],"users":["shop"],"left":true}],
	"elsewhere":{"file":{"target":{"url":"mongodb://c/db"}},"target_place":"there","moved":[{"name":"far","collection":"far"}],"moved_users":{"far":["other"]},
		"elsewhere":{"file":{"target":{"url":"mongodb://d/db"}},"moved":[{"name":"farther"}]}},
	"stayed":["kept"]}`

func TestReleasedPlanGivesEachTableItsOwner(t *testing.T) {
	var store memkv.Store
	_, err := store.Commit(t.Context(), kv.Txn{Put: map[string][]byte{
		"state": []byte("\x01" + `{"migration":"m","plan_revision":1,"stage":"running","live":"source","version":3}`), "plan": []byte("\x01" + releasedPlan),
	}})
	must(t, err)
	term := takeOver(t, &store)
	read, err := term.Plan(t.Context())
	must(t, err)
	next := *read
	next.Revision++
	_, err = term.Apply(t.Context(), migration.PastFound{Plan: &next})
	must(t, err)
	rewritten, err := term.Plan(t.Context())
	must(t, err)
	for _, p := range []*plan.Plan{read, rewritten} {
		far := p.Elsewhere()
		if len(far) != 2 {
			t.Fatalf("the other targets are %+v", far)
		}
		for what, c := range map[string][2]any{
			"the moved tables":     {record.Names(p.Moved()), []string{"bound", "unbound", "unnoted"}},
			"their users":          {p.Config(side.Target).MovedUsers, map[string][]string{"bound": {"shop"}, "unbound": {}}},
			"the first's wave":     {p.Settled[0].Migration, "first"},
			"the closed ones":      {p.Closed(), []string{"bound", "far"}},
			"the target's":         {p.OwnedBy(side.Target), []string{"bound", "unbound", "unnoted", "far", "farther", "kept"}},
			"the source's":         {p.OwnedBy(side.Source), []string{"tried", "left"}},
			"the aborted's users":  {p.Settled[slices.IndexFunc(p.Settled, func(o plan.Owned) bool { return o.Name == "tried" })].Users, []string{"clerk"}},
			"those that left":      {record.Names(p.LeftTables()), []string{"left"}},
			"another target":       {[]string{far[0].Config(side.Target).URL, far[0].Config(side.Target).Place}, []string{"mongodb://c/db", "there"}},
			"its users":            {far[0].Config(side.Target).MovedUsers, map[string][]string{"far": {"other"}}},
			"the farther's tables": {record.Names(far[1].Moved()), []string{"farther"}},
		} {
			if !reflect.DeepEqual(c[0], c[1]) {
				t.Errorf("at revision %d, %s: got %#v, want %#v", p.Revision, what, c[0], c[1])
			}
		}
	}
}
