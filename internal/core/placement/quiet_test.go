package placement_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ranked returns like tables of some size, of which the nth has 1/n as many updates as the first.
func ranked(count int, bytes int64) (tables []*record.Table, sizes []side.Size) {
	for n := range count {
		tables = append(tables, users(fmt.Sprint("t", n), []int{id}, nil))
		sizes = append(sizes, side.Size{Rows: 5000, Bytes: bytes, Inserts: 5000, Updates: 1e6 / int64(n+1)})
	}
	return tables, sizes
}

// stored returns the placement as a later process reads it.
func stored(t *testing.T, p side.Placement) (read side.Placement) {
	text, err := json.Marshal(p)
	if err == nil {
		err = json.Unmarshal(text, &read)
	}
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func usedLanes(t *testing.T, table *record.Table, p side.Placement) map[int]bool {
	placed, lanes := of(table, p), map[int]bool{}
	for n := range int64(300) {
		key := table.AppendKey(nil, record.IntValue(n))
		if lanes[placed.Lane(key)] = true; placement.ShardOfLane(p, placed.Lane(key)) != placed.Shard(key) {
			t.Fatalf("key %d of %s has a lane of another shard", n, table.Name)
		}
	}
	return lanes
}

func TestQuietTablesHaveOneLaneOnEachShardAndBusyOnesHaveAll(t *testing.T) {
	tables, sizes := ranked(900, 1<<30)
	sizes[500].Inserts, sizes[600].Bytes = 1e6, 1<<40
	for _, shards := range []int{1, 4} {
		p, tablesOf := stored(t, placement.Arrange(tables, sizes, shards)), map[int]int{}
		for n, table := range tables {
			lanes, want := usedLanes(t, table, p), shards
			if n < 8 || n == 500 || n == 600 {
				want = 16
			}
			if len(lanes) != want {
				t.Fatalf("on %d shards %s has %d lanes, want %d", shards, table.Name, len(lanes), want)
			}
			for lane := range lanes {
				tablesOf[lane]++
			}
		}
		for lane, count := range tablesOf {
			if count > 11+890*shards/16 {
				t.Errorf("on %d shards lane %d has %d tables", shards, lane, count)
			}
		}
	}
}

func TestFewTablesAllUseEveryLane(t *testing.T) {
	tables, sizes := ranked(placement.ManyTables-1, 1<<20)
	if lanes := usedLanes(t, tables[len(tables)-1], placement.Arrange(tables, sizes, 4)); len(lanes) != 16 {
		t.Errorf("the quietest has the lanes %v", lanes)
	}
}

func TestSmallQuietTablesHaveOneLaneAndAreSpreadEvenly(t *testing.T) {
	tables, sizes := ranked(900, 1<<20)
	sizes[600].Bytes = placement.SmallBytes
	for n := 800; n < 900; n++ {
		sizes[n].Bytes = 1 << 30
	}
	p := placement.Arrange(tables, sizes, 4)
	placement.Gather(&p, tables, sizes, func(t *record.Table) bool { return t.Name != "t700" })
	p, tablesOf := stored(t, p), map[int]int{}
	for n, table := range tables {
		lanes, want := usedLanes(t, table, p), 1
		if n < 8 {
			want = 16
		} else if n == 600 || n == 700 || n >= 800 {
			want = 4
		}
		if len(lanes) != want || of(table, p).ShardKey == nil {
			t.Fatalf("%s has %d lanes, want %d and a shard key", table.Name, len(lanes), want)
		}
		if want == 1 {
			tablesOf[of(table, p).Lane(table.AppendKey(nil, record.IntValue(0)))]++
		}
	}
	for lane := range 16 {
		if count := tablesOf[lane]; count < 48 || count > 50 {
			t.Errorf("lane %d has %d of the 790 small tables", lane, count)
		}
	}
}
