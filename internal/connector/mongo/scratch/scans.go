package scratch

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/rehearse"
)

// The profile has only the queries that scanned, and forgets the oldest beyond profileBytes. A router has no profiler.
const profileCollection, profileBytes = "system.profile", 64 << 20

func (d *Database) startProfiling(ctx context.Context) error {
	if d.Sharded() {
		return nil
	}
	if err := d.DB.RunCommand(ctx, store.Doc("create", profileCollection, "capped", true, "size", profileBytes)).Err(); err != nil {
		return err
	}
	return d.DB.RunCommand(ctx, store.Doc("profile", 1, "filter", store.Doc("planSummary", "COLLSCAN"))).Err()
}

func (d *Database) stopProfiling(ctx context.Context) error {
	if d.Sharded() {
		return nil
	}
	return d.DB.RunCommand(ctx, store.Doc("profile", 0, "filter", "unset")).Err()
}

// countScans returns how often each table's collection has been scanned since its servers started.
func (d *Database) countScans(ctx context.Context) (counts []rehearse.Scan, _ error) {
	for _, name := range d.collections() {
		times, err := d.statistic(ctx, name, "queryExecStats", "collectionScans.total")
		if err != nil {
			return nil, err
		} else if times > 0 {
			counts = append(counts, rehearse.Scan{Collection: name, Times: times})
		}
	}
	return counts, nil
}

// scans lists the queries that the profile has. A collection that has been scanned and is not among them, as by a $lookup, has only its count.
func (d *Database) scans(ctx context.Context, m *mark) (scans []rehearse.Scan, warnings []string, err error) {
	if d.Sharded() {
		warnings = []string{"a router keeps no profile, so scans are only counted, once for each shard; rehearse on a replica set to see the queries"}
	} else if scans, warnings, err = d.profiled(ctx); err != nil {
		return nil, nil, err
	}
	counts, err := d.countScans(ctx)
	for _, count := range counts {
		same := func(s rehearse.Scan) bool { return s.Collection == count.Collection }
		if i := slices.IndexFunc(m.Scans, same); i >= 0 {
			count.Times -= m.Scans[i].Times
		}
		if count.Times > 0 && !slices.ContainsFunc(scans, same) {
			scans = append(scans, count)
		}
	}
	slices.SortFunc(scans, func(a, b rehearse.Scan) int {
		return cmp.Or(cmp.Compare(b.Times, a.Times), cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.Query, b.Query))
	})
	return scans, warnings, err
}

func (d *Database) profiled(ctx context.Context) (scans []rehearse.Scan, warnings []string, _ error) {
	var level struct{ Was int }
	if err := d.DB.RunCommand(ctx, store.Doc("profile", -1)).Decode(&level); err != nil {
		return nil, nil, err
	} else if level.Was == 0 {
		warnings = []string{"the profiler is off, as after a restart or a failover, so the list of scans is incomplete"}
	}
	found, err := d.DB.Collection(profileCollection).Find(ctx, store.Doc("planSummary", "COLLSCAN", "op", store.Doc("$ne", "getmore")))
	entries, err := store.All[struct {
		Op, NS  string
		Command bson.Raw
	}](ctx, found, err)
	times := map[rehearse.Scan]int64{}
	for _, e := range entries {
		if name := strings.TrimPrefix(e.NS, d.DB.Name()+"."); d.Tables[name] != nil {
			times[rehearse.Scan{Collection: name, Query: queryOf(e.Op, e.Command)}]++
		}
	}
	for scan, n := range times {
		scan.Times = n
		scans = append(scans, scan)
	}
	return scans, warnings, err
}

// queryOf returns a profiled command's verb, and the form of what selects its documents.
func queryOf(op string, command bson.Raw) string {
	if first, err := command.IndexErr(0); err == nil && op != "update" && op != "remove" {
		op = first.Key()
	}
	for _, part := range []string{"filter", "query", "q", "pipeline", "sort"} {
		if value, err := command.LookupErr(part); err == nil {
			op += map[bool]string{true: " sort"}[part == "sort"] + " " + formOf(value)
		}
	}
	return op
}

// formOf writes a ? for each value, and leaves out an array's repeats.
func formOf(value bson.RawValue) string {
	if value.Type != bson.TypeEmbeddedDocument && value.Type != bson.TypeArray {
		return "?"
	}
	elements, _ := bson.Raw(value.Value).Elements() // The server has checked them.
	parts := make([]string, len(elements))
	for i, e := range elements {
		if parts[i] = formOf(e.Value()); value.Type != bson.TypeArray {
			parts[i] = e.Key() + ": " + parts[i]
		}
	}
	if value.Type == bson.TypeArray {
		return "[" + strings.Join(slices.Compact(parts), ", ") + "]"
	}
	return "{" + strings.Join(parts, ", ") + "}"
}
