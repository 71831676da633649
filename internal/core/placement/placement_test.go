package placement_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const tenant, id, email = 0, 1, 2

func users(name string, key, shardKey []int, unique ...[]int) *record.Table {
	t := &record.Table{Name: name, Key: key, ShardKey: shardKey, Columns: []record.Column{
		{Name: "tenant", Type: record.Int64}, {Name: "id", Type: record.Int64}, {Name: "email", Type: record.Text},
	}}
	for i, columns := range unique {
		t.Indexes = append(t.Indexes, record.Index{Name: fmt.Sprint("u", i), Columns: columns, Unique: true})
	}
	return t
}

func of(t *record.Table, p side.Placement) *placement.Table {
	return placement.Of(t, mapping.NewCodec(t), p, true)
}

func lanesOf(t *record.Table, p side.Placement) (lanes []int) {
	for n := range int64(8) {
		lanes = append(lanes, of(t, p).Lane(t.AppendKey(nil, record.IntValue(n), record.IntValue(n))))
	}
	return lanes
}

var eightShards = side.Placement{ByKey: true, Shards: 8, ShardLanes: 4, HomeLanes: 16}

func TestShardKeysAndTheRulesThatTheyGiveUp(t *testing.T) {
	both, collated := []int{tenant, id}, users("users", []int{tenant, id}, nil, []int{tenant, email})
	collated.Indexes[0].Collation = &record.Collation{Strength: 2}
	for _, c := range []struct {
		table *record.Table
		want  string
	}{
		{users("users", both, nil), "[-1] []"},
		{users("users", both, nil, []int{email, tenant}), "[0] []"},
		{users("users", both, nil, []int{email, tenant}, []int{email, id}), "[] []"},
		{collated, "[] []"},
		{users("users", both, []int{id}, []int{email, tenant}), "[1] [u0]"},
		{users("users", []int{id}, []int{email}, []int{email}), "[2] [users_pkey]"},
	} {
		key, lost := of(c.table, eightShards).ShardKey, []string{}
		for _, rule := range placement.LostRules(c.table, key) {
			lost = append(lost, rule.Name)
		}
		if got := fmt.Sprint(key, lost); got != c.want {
			t.Errorf("%+v: got %s, want %s", c.table, got, c.want)
		}
	}
}

func TestShardKeyOfTheWholePrimaryKeyIsTakenAsNamedUnlessItsMigrationIsOlder(t *testing.T) {
	table := users("users", []int{tenant, id}, []int{id, tenant})
	if now, old := of(table, side.NewPlacement()).ShardKey, of(table, eightShards).ShardKey; fmt.Sprint(now, old) != "[1 0] [-1]" {
		t.Errorf("the shard key is %v, and %v in an older migration", now, old)
	}
}

// Stored cursors rest on these numbers.
func TestLanesNeverChange(t *testing.T) {
	plain, unique := users("users", []int{id}, nil), users("users", []int{id}, nil, []int{email})
	for _, c := range []struct {
		table     *record.Table
		placement side.Placement
		want      string
	}{
		{plain, side.Placement{}, "[15 5 1 10 9 2 3 12]"},
		{unique, side.Placement{}, "[9 9 9 9 9 9 9 9]"},
		{plain, eightShards, "[25 26 19 13 21 23 6 31]"},
		{unique, eightShards, "[41 46 43 45 41 47 42 35]"},
		{users("users", []int{tenant, id}, []int{tenant}), eightShards, "[27 24 18 13 22 20 5 30]"},
	} {
		if got := fmt.Sprint(lanesOf(c.table, c.placement)); got != c.want {
			t.Errorf("got %s, want %s", got, c.want)
		}
	}
}

func TestTableWithEveryVersionHasOneLaneUnlessItsMigrationIsOlder(t *testing.T) {
	table := users("users", []int{id}, nil)
	table.EveryVersion = true
	for want, p := range map[string]side.Placement{"[9 9 9 9 9 9 9 9]": side.NewPlacement(), "[9 14 11 13 9 15 10 3]": {ByKey: true}} {
		if got := fmt.Sprint(lanesOf(table, p)); got != want {
			t.Errorf("under %+v got %s, want %s", p, got, want)
		}
	}
}

func TestAPinOutlivesTheIndexThatKeptATableWhole(t *testing.T) {
	for _, p := range []side.Placement{{}, eightShards} {
		was, now := users("users", []int{id}, nil, []int{email}), users("users", []int{id}, nil)
		if reflect.DeepEqual(lanesOf(was, p), lanesOf(now, p)) {
			t.Fatal("the index has no bearing on the lanes")
		}
		if now.Pin = placement.PinOf(was, p); !reflect.DeepEqual(lanesOf(was, p), lanesOf(now, p)) || of(now, p).ShardKey != nil {
			t.Errorf("under %+v the pinned table has moved", p)
		}
	}
}

func TestLargeWholeTablesGoToTheEmptiestShard(t *testing.T) {
	var tables []*record.Table
	var sizes []side.Size
	for i, times := range []int64{2, 5, 0, 3, 1} {
		tables = append(tables, users(fmt.Sprint("t", i), []int{id}, nil, []int{email}))
		sizes = append(sizes, side.Size{Bytes: times * placement.MovedBytes})
	}
	want := side.Placement{ByKey: true, Ordered: true, AsNamed: true, Shards: 2, ShardLanes: 8, HomeLanes: 16, Moved: map[string]int{"t1": 0, "t3": 1, "t0": 1, "t4": 0}}
	if got := placement.Arrange(tables, sizes, 2); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
