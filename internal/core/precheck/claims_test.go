package precheck

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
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
		mapped, problems := mapping.Apply([]*record.Table{ruled("t", c.rules...)}, mapping.Rules{"t": {Claims: true, ShardKey: c.shardKey}})
		codec := mapping.NewCodec(mapped[0])
		key := placement.Of(mapped[0], codec, side.NewPlacement(), true).ShardKey
		if lost := placement.LostRules(mapped[0], key); problems != nil || !slices.Equal(key, c.key) || len(codec.Claims()) != c.claimed || len(lost) != c.lost {
			t.Errorf("with %s: shard key %v, %d rules with claims, lost %v, problems %v", name, key, len(codec.Claims()), lost, problems)
		}
	}
}

func TestClaimsAreRefusedWhereAnIDDoesNotFindTheRow(t *testing.T) {
	_, problems := mapping.Apply([]*record.Table{ruled("t", byRef)}, mapping.Rules{"t": {Claims: true, ShardKey: []string{"ref"}}})
	if !slices.ContainsFunc(problems, func(p side.Problem) bool { return strings.Contains(p.Text, "claims ") }) {
		t.Errorf("claims with a loose shard key give %v", problems)
	}
}

func TestOnlyTheRootOfAFamilyGetsClaims(t *testing.T) {
	child := ruled("child", byRef)
	child.References = []record.Reference{{Name: "child_fkey", Columns: []int{0, 1}, Parent: "t", ParentColumns: []string{"tenant", "id"}}}
	roots, problems := mapping.Apply([]*record.Table{child, ruled("t", byRef)}, mapping.Rules{"t": {Claims: true}, "child": {Claims: true, Embed: &mapping.EmbedRule{In: "t"}}})
	if problems != nil || !roots[0].HasClaims() || roots[0].Family()[1].Claimed {
		t.Errorf("the problems are %v, and the root has claims: %t", problems, roots[0].HasClaims())
	}
}
