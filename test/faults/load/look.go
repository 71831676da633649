package load

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	samplePause = 20 * time.Millisecond
	scanBytes   = 1 << 20
)

// sample records each change that it sees in the keys written lately. It reads
// a counter's first row alone, since replay may part the two for a moment.
func (l *Load) sample(ctx context.Context, role side.Role) {
	seen := map[history.Key]history.Row{}
	for turn := 0; retry.Sleep(ctx, samplePause) == nil; turn++ {
		for _, s := range l.look(ctx, role, tables[turn%len(tables)]) {
			if row, ok := seen[s.Key]; !ok || row != s.Row {
				seen[s.Key] = s.Row
				l.Recorder.Add(history.Event{Sample: &s})
			}
		}
	}
}

func (l *Load) look(ctx context.Context, role side.Role, table string) (samples []history.Sample) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := side.LookupRequest{Table: l.tables[table]}
	for _, key := range l.picker.written(table) {
		request.Keys = append(request.Keys, keyOf(request.Table, key.ID, 0))
		samples = append(samples, history.Sample{Key: key, Side: role, Copying: l.isCopying(role, key)})
	}
	start := l.Recorder.Now()
	entries, _, err := l.outside[role].Lookup(ctx, request)
	if err != nil {
		return nil
	}
	for i, entry := range entries {
		s := &samples[i]
		s.Span, s.Row = history.Span{Start: start, End: l.Recorder.Now()}, rowOf(s.Key, legOf(entry.Row))
		s.Row.Torn = s.Row.Torn || entry.Problem != ""
		s.Copying = s.Copying || l.isCopying(role, s.Key)
	}
	return samples
}

func (l *Load) isCopying(role side.Role, key history.Key) bool {
	return role == side.Target && l.copying[l.shardOf(key)].Load()
}

// Contents reads all that a side stores, table by table.
func (l *Load) Contents(ctx context.Context, role side.Role) (all []history.Contents, err error) {
	for _, table := range tables {
		c := history.Contents{Span: history.Span{Start: l.Recorder.Now()}, Side: role, Table: table, Rows: map[int64]history.Row{}}
		legs, err := l.scan(ctx, role, table)
		if err != nil {
			return nil, fmt.Errorf("read %s on the %s: %w", table, role, err)
		}
		for id, stored := range legs {
			c.Rows[id] = rowOf(history.Key{Table: table, ID: id}, stored...)
		}
		c.End = l.Recorder.Now()
		all = append(all, c)
	}
	return all, nil
}

func (l *Load) scan(ctx context.Context, role side.Role, table string) (map[int64][]*leg, error) {
	legs := map[int64][]*leg{}
	for request := (side.ScanRequest{Table: l.tables[table], MaxBytes: scanBytes}); ; {
		chunk, err := l.outside[role].Scan(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, entry := range chunk.Entries {
			key, err := request.Table.KeyValues(nil, entry.Key)
			if err != nil || entry.Problem != "" || key[1].Int() < 0 || key[1].Int() >= legsOf(table) {
				return nil, fmt.Errorf("nobody wrote what is under %s", request.Table.AppendKeyJSON(nil, entry.Key))
			}
			if legs[key[0].Int()] == nil {
				legs[key[0].Int()] = make([]*leg, legsOf(table))
			}
			legs[key[0].Int()][key[1].Int()] = legOf(entry.Row)
		}
		if request.Range = chunk.Rest; chunk.Last {
			return legs, nil
		}
	}
}
