package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	// countPeriod is the least time between two counts of every collection, which ask each shard as often as there are tables.
	countPeriod = 20 * time.Second
	// lookTime bounds one look, so that a server that is down only leaves a gap.
	lookTime = 10 * time.Second
)

var gauges = regexp.MustCompile(`(?m)^(process_resident_memory_bytes|etcd_mvcc_db_total_size_in_bytes) (\S+)$`)

// growth is a line of NAME=VALUE, to be charted. It leaves out what could not be read.
type growth struct {
	*trial
	tool    *tidemark
	metrics *http.Client
	line    strings.Builder
	// counted and seen are when the collections were last counted, and when last was the status.
	counted, seen time.Time
	last          status
}

// watchGrowth prints what may grow during a migration, as often as --every asks, until ctx ends.
func (t *trial) watchGrowth(ctx context.Context, m *tidemark) {
	credentials, _ := m.credentials() // the gateways have been dialled with them
	g := &growth{trial: t, tool: m, metrics: &http.Client{Transport: &http.Transport{TLSClientConfig: credentials}}}
	defer g.metrics.CloseIdleConnections()
	for t.every > 0 && retry.Sleep(ctx, t.every) == nil {
		looking, cancel := context.WithTimeout(ctx, lookTime)
		err := errors.Join(g.addStatus(looking), g.addSource(looking), g.addNodes(looking), g.addOwnCollections(looking), g.addSurplus(looking))
		if cancel(); err != nil {
			fmt.Fprintf(&g.line, " # %.200q", err.Error())
		}
		if ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "%s growth%s\n", time.Now().Format(timeLayout), &g.line)
		}
		g.line.Reset()
	}
}

func (g *growth) addMegabytes(name string, bytes float64) {
	fmt.Fprintf(&g.line, " %s_mb=%.1f", name, bytes/1e6)
}

func (g *growth) addStatus(ctx context.Context) error {
	now, err := g.tool.status(ctx)
	if err != nil {
		return err
	}
	rate := func(now, last int64) float64 { return float64(max(now-last, 0)) / time.Since(g.seen).Seconds() }
	fmt.Fprintf(&g.line, " phase=%s lag_s=%.2f copied=%.3f copy_rows_s=%.0f swept=%.3f sweep_rows_s=%.0f changes_s=%.0f", now.Phase, now.LagSeconds,
		now.Copy.Fraction, rate(now.Copy.Rows, g.last.Copy.Rows), now.Sweep.Fraction, rate(now.Sweep.Rows, g.last.Sweep.Rows), rate(now.Replay.Changes, g.last.Replay.Changes))
	if now.Copy.Limit != "" {
		fmt.Fprintf(&g.line, " waits=%s", now.Copy.Limit)
	}
	g.last, g.seen = now, time.Now()
	return nil
}

func (g *growth) addSource(ctx context.Context) error {
	var slot, spool float64
	err := g.admin.QueryRow(ctx, `
		SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0), coalesce(pg_total_relation_size(to_regclass('_tidemark.parcels')), 0)
		FROM pg_replication_slots WHERE database = current_database()`).Scan(&slot, &spool)
	if err == nil {
		g.addMegabytes("slot", slot)
		g.addMegabytes("spool", spool)
	}
	return err
}

// addOwnCollections adds the size of the notes, and that of Tidemark's other collections, but not of tables that are staged.
func (g *growth) addOwnCollections(ctx context.Context) error {
	names, err := g.documents.ListCollectionNames(ctx, bson.M{"name": bson.Regex{Pattern: `^_tidemark(?!\.staged\.)`}})
	if err != nil {
		return err
	}
	var notes, others float64
	for _, name := range names {
		var shards []struct {
			Stats struct{ Size float64 } `bson:"storageStats"`
		}
		cursor, err := g.documents.Collection(name).Aggregate(ctx, bson.A{bson.M{"$collStats": bson.M{"storageStats": bson.M{}}}, bson.M{"$project": bson.M{"storageStats.size": 1}}})
		if err == nil {
			err = cursor.All(ctx, &shards)
		}
		const dropped = 26
		if failure, ok := errors.AsType[mongo.ServerError](err); err != nil && (!ok || !failure.HasErrorCode(dropped)) {
			return err
		}
		for _, shard := range shards {
			if strings.HasPrefix(name, "_tidemark.notes") {
				notes += shard.Stats.Size
			} else {
				others += shard.Stats.Size
			}
		}
	}
	g.addMegabytes("notes", notes)
	g.addMegabytes("own", others)
	return nil
}

// addSurplus adds how many more documents than rows the tables have, which are the markers of deleted rows. Only the first
// table's number of rows ever changes. A table that is still being loaded hides as many as it lacks rows.
func (g *growth) addSurplus(ctx context.Context) error {
	if !g.data.mixed || time.Since(g.counted) < countPeriod {
		return nil
	}
	g.counted = time.Now()
	var surplus atomic.Int64
	err := fanout.Run(ctx, g.data.tables-1, 4, func(ctx context.Context, i int) error {
		documents, err := g.documents.Collection(tableName(i + 1)).EstimatedDocumentCount(ctx)
		surplus.Add(max(documents-g.data.rowsOf(i+1), 0))
		return err
	})
	if err == nil {
		fmt.Fprintf(&g.line, " markers=%d", surplus.Load())
	}
	return err
}

// addNodes adds each node's resident memory, and the size of the largest etcd.
func (g *growth) addNodes(ctx context.Context) (failures error) {
	var etcd float64
	for _, n := range g.tool.cluster.Nodes {
		text, err := g.scrape(ctx, n.Debug)
		failures = errors.Join(failures, err)
		for _, match := range gauges.FindAllStringSubmatch(string(text), -1) {
			if bytes, _ := strconv.ParseFloat(match[2], 64); strings.HasPrefix(match[1], "etcd") {
				etcd = max(etcd, bytes)
			} else {
				g.addMegabytes(n.Name, bytes)
			}
		}
	}
	if etcd > 0 {
		g.addMegabytes("etcd", etcd)
	}
	return failures
}

func (g *growth) scrape(ctx context.Context, address string) ([]byte, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := g.metrics.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", address, response.Status)
	}
	return io.ReadAll(response.Body)
}
