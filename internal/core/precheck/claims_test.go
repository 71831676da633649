package precheck

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// ruled has the key (tenant, id), and a column ref.
func ruled(name string, rules ...record.Index) *record.Table {
	return &record.Table{Name: name, Key: []int{0, 1}, Indexes: rules, Columns: []record.Column{
		{Name: "tenant", Type: record.Int64}, {Name: "id", Type: record.Int64}, {Name: "ref", Type: record.Text, NotNull: true},
	}}
}

var (
	byRef       = record.Index{Name: "by_ref", Columns: []int{2}, Unique: true}
	byTenantRef = record.Index{Name: "by_tenant_ref", Columns: []int{0, 2}, Unique: true}
	caseless    = record.Index{Name: "caseless", Columns: []int{2}, Unique: true, Collation: &record.Collation{Strength: 2}}
)

func TestInitAsksForClaimsForEachLargeTableThatWouldStayWhole(t *testing.T) {
	tables := []*record.Table{ruled("large", byRef), ruled("small", byRef), ruled("by_tenant", byTenantRef), ruled("no rule"), ruled("large: too", byRef)}
	sizes := slices.Repeat([]side.Size{{Bytes: placement.MovedBytes}}, len(tables))
	sizes[1].Bytes--
	seed := spec.File{Name: "m", Source: spec.Endpoint{URL: "postgres://a/b"}, Target: spec.Endpoint{URL: "mongodb://a/b"}}
	text := spec.Starter(seed, tables, nil, nil, proposeWithClaims(tables, sizes)...)
	file, err := spec.Parse(text, nil)
	if err != nil {
		t.Fatalf("%v in\n%s", err, text)
	}
	mapped, _ := mapping.Apply(tables, file.Mapping)
	for _, table := range mapped {
		if table.HasClaims() != strings.HasPrefix(table.Name, "large") {
			t.Errorf("table %q has claims: %t", table.Name, table.HasClaims())
		}
	}
}

func TestClaimsAreForTheRulesThatTheShardKeyCannotKeep(t *testing.T) {
	whole := placement.ShardKey{placement.WholeID}
	for name, c := range map[string]struct {
		rules    []record.Index
		shardKey []string
		key      placement.ShardKey
		claimed  int
		lost     int
	}{
		"no common column":      {rules: []record.Index{byRef, byTenantRef}, key: whole, claimed: 2},
		"a common column":       {rules: []record.Index{byTenantRef}, key: placement.ShardKey{0}},
		"the file's shard key":  {rules: []record.Index{byRef, byTenantRef}, shardKey: []string{"tenant"}, key: placement.ShardKey{0}, claimed: 1},
		"a rule with collation": {rules: []record.Index{byRef, caseless}, key: whole, claimed: 1, lost: 1},
	} {
		mapped, problems := mapping.Apply([]*record.Table{ruled("t", c.rules...)}, mapping.Rules{"t": {Claims: new(true), ShardKey: c.shardKey}})
		codec := mapping.NewCodec(mapped[0])
		key := placement.Of(mapped[0], codec, side.NewPlacement(), true).ShardKey
		if lost := placement.LostRules(mapped[0], key); problems != nil || !slices.Equal(key, c.key) || len(codec.Claims()) != c.claimed || len(lost) != c.lost {
			t.Errorf("with %s: shard key %v, %d rules with claims, lost %v, problems %v", name, key, len(codec.Claims()), lost, problems)
		}
	}
}

func TestClaimsAreRefusedWhereAnIDDoesNotFindTheRow(t *testing.T) {
	child := ruled("child", byRef)
	child.References = []record.Reference{{Name: "child_fkey", Columns: []int{0, 1}, Parent: "t", ParentColumns: []string{"tenant", "id"}}}
	embed, claims := &mapping.EmbedRule{In: "t"}, new(true)
	for name, rules := range map[string]mapping.Rules{
		"a loose shard key": {"t": {Claims: claims, ShardKey: []string{"ref"}}},
		"a parent":          {"t": {Claims: claims}, "child": {Embed: embed}},
		"a child":           {"child": {Claims: claims, Embed: embed}},
	} {
		_, problems := mapping.Apply([]*record.Table{child, ruled("t", byRef)}, rules)
		if !slices.ContainsFunc(problems, func(p side.Problem) bool { return strings.Contains(p.Text, "claims ") }) {
			t.Errorf("claims with %s give %v", name, problems)
		}
	}
}
