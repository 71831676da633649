package mongo

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Give these a count of rows, as in -benchtime 400000x. CPU times need Linux.

const benchWriters = 8

var noise = func() string {
	b := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return base64.StdEncoding.EncodeToString(b)
}()

func benchRow(id, version, noteBytes int) record.Row {
	from := (id*noteBytes + version) % (len(noise) - noteBytes)
	return account(int64(id), int64(version), noise[from:from+noteBytes])
}

func benchOnEachTopology(b *testing.B, bench func(*testing.B, *mongotest.Cluster)) {
	for _, shards := range []int{0, 2} {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			bench(b, mongotest.New(b, mongotest.Options{Shards: shards, CacheGiB: 3, OplogMiB: 4096}))
		})
	}
}

func cpuTime(pids ...int) (total time.Duration) {
	for _, pid := range pids {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			user, _ := strconv.Atoi(fields[13])
			system, _ := strconv.Atoi(fields[14])
			total += time.Duration(user+system) * 10 * time.Millisecond
		}
	}
	return total
}

// measure reports the rate of b.N rows, and the CPU time that each cost.
func (f *fixture) measure(b *testing.B, work func()) {
	var servers []int
	for _, p := range f.cluster.Processes() {
		servers = append(servers, p.PID())
	}
	server, own := cpuTime(servers...), cpuTime(os.Getpid())
	b.ResetTimer()
	work()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(float64((cpuTime(servers...)-server).Microseconds())/float64(b.N), "server-µs/row")
	b.ReportMetric(float64((cpuTime(os.Getpid())-own).Microseconds())/float64(b.N), "own-µs/row")
}

// share hands out runs of the numbers below n to concurrent writers.
func (f *fixture) share(n, run int, do func(writer, from, to int) error) {
	var next atomic.Int64
	var group errgroup.Group
	for writer := range benchWriters {
		group.Go(func() error {
			for {
				to := int(next.Add(int64(run)))
				if to-run >= n {
					return nil
				}
				if err := do(writer, to-run, min(to, n)); err != nil {
					return err
				}
			}
		})
	}
	f.ok(group.Wait())
}

func (f *fixture) benchLoad(n, noteBytes int) func() {
	rows := make([]record.Row, n)
	for id := range rows {
		rows[id] = benchRow(id, 0, noteBytes)
	}
	all := f.loadOf(rows...)
	return func() {
		f.share(n, min(store.LoadRows, store.LoadBytes/(noteBytes+64)), func(_, from, to int) error {
			load := all
			load.Entries = all.Entries[from:to]
			_, err := f.side.Load(f.ctx, load)
			return err
		})
	}
}

// watched runs work beside a log, and waits for the log to pass it.
func (f *fixture) watched(work func()) {
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.head()})
	f.ok(err)
	defer log.Close()
	var end atomic.Pointer[side.Position]
	var group errgroup.Group
	group.Go(func() error {
		for {
			batch, err := log.Next(f.ctx)
			if p := end.Load(); err != nil || p != nil && !batch.Through.Before(*p) {
				return err
			}
		}
	})
	work()
	end.Store(new(f.head()))
	f.head()
	f.ok(group.Wait())
}

func BenchmarkLoad(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		b.Run("narrow", func(b *testing.B) {
			f := newFixture(b, c).copying()
			f.measure(b, f.benchLoad(b.N, 250))
		})
		b.Run("watched", func(b *testing.B) {
			f := newFixture(b, c).copying()
			load := f.benchLoad(b.N, 250)
			f.measure(b, func() { f.watched(load) })
		})
		b.Run("wide", func(b *testing.B) {
			f := newFixture(b, c).copying()
			f.measure(b, f.benchLoad(b.N, 15_000))
		})
	})
}

// benchChanges loads n rows, and returns a change to each in random order.
func (f *fixture) benchChanges(n int) []side.Change {
	f.copying().benchLoad(n, 250)()
	f.copied()
	changes := make([]side.Change, n)
	for i, id := range rand.Perm(n) {
		changes[i] = f.put(benchRow(id, 1, 250))
	}
	return changes
}

func (f *fixture) benchReplay(changes []side.Change, batchRows int) {
	var batches [benchWriters]side.Batch
	for lane := range batches {
		batches[lane] = f.batch(lane)
	}
	f.share(len(changes), batchRows, func(lane, from, to int) error {
		batch := &batches[lane]
		batch.Changes = changes[from:to]
		err := f.side.Apply(f.ctx, *batch)
		batch.From = batch.To
		batch.To.Batches++
		return err
	})
}

func BenchmarkApply(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		for _, batchRows := range []int{100, 1000} {
			b.Run(fmt.Sprint("batch=", batchRows), func(b *testing.B) {
				f := newFixture(b, c)
				changes := f.benchChanges(b.N)
				f.measure(b, func() { f.benchReplay(changes, batchRows) })
			})
		}
		b.Run("watched", func(b *testing.B) {
			f := newFixture(b, c)
			changes := f.benchChanges(b.N)
			f.measure(b, func() { f.watched(func() { f.benchReplay(changes, 1000) }) })
		})
		b.Run("images", func(b *testing.B) {
			f := newFixture(b, c)
			changes := f.benchChanges(b.N)
			f.ok(f.side.SetImages(f.ctx, true))
			f.measure(b, func() { f.benchReplay(changes, 1000) })
		})
	})
}

func BenchmarkRead(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		for _, order := range []string{"sorted", "random"} {
			b.Run(order, func(b *testing.B) {
				f := newFixture(b, c)
				keys := make([]record.Key, b.N)
				for i, change := range f.benchChanges(b.N) {
					if keys[i] = change.Key; order == "sorted" {
						keys[i] = f.key(int64(i))
					}
				}
				f.measure(b, func() {
					f.share(b.N, 5000, func(_, from, to int) error {
						_, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table, Keys: keys[from:to]})
						return err
					})
				})
			})
		}
	})
}

// BenchmarkLog drains a backlog of the application's writes.
func BenchmarkLog(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		for _, kind := range []string{"replace", "inc"} {
			b.Run(kind, func(b *testing.B) {
				f := newFixture(b, c)
				f.benchChanges(b.N)
				start := f.moveFence(side.Sealed)
				f.moveFence(side.Live)
				f.share(b.N, 1000, func(_, from, to int) error { return f.benchWrite(f.ctx, kind, from, to) })
				f.measure(b, func() { f.require(len(f.changesSince(start)) == b.N, "changes are missing") })
			})
		}
	})
}

func (f *fixture) benchWrite(ctx context.Context, kind string, from, to int) error {
	var writes []mongo.WriteModel
	for id := from; id < to; id++ {
		if filter := store.Doc("_id", int64(id)); kind == "inc" {
			writes = append(writes, mongo.NewUpdateOneModel().SetFilter(filter).SetUpdate(store.Doc("$inc", store.Doc("balance", 1))))
		} else {
			writes = append(writes, mongo.NewReplaceOneModel().SetFilter(filter).SetReplacement(store.Doc("balance", int64(1), "note", noise[id%1000:][:250])))
		}
	}
	_, err := f.admin.Collection(f.table.Collection).BulkWrite(ctx, writes, options.BulkWrite().SetOrdered(false))
	return err
}

// BenchmarkSwitch times this side's part of a cutover and of a rollback, up to
// where the other side can open. Give it a small count.
func BenchmarkSwitch(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		f := newFixture(b, c).copying().copied()
		f.ok(f.side.Rehearse(f.ctx))
		b.Run("idle", func(b *testing.B) {
			log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.head()})
			f.ok(err)
			defer log.Close()
			spent := map[string]time.Duration{}
			for range b.N {
				for _, step := range []side.FenceStep{side.Sealed, side.Live, side.Frozen, side.Closed, side.Standby} {
					start := time.Now()
					at := f.moveFence(step)
					spent[step.String()] += time.Since(start)
					for start, batch := time.Now(), (side.LogBatch{}); step == side.Frozen && batch.Through.Before(at); start = time.Now() {
						batch, err = log.Next(f.ctx)
						f.ok(err)
						spent["drain"] += time.Since(start)
					}
				}
			}
			for step, total := range spent {
				b.ReportMetric(total.Seconds()*1000/float64(b.N), step+"-ms")
			}
		})
	})
}

// BenchmarkLoadUnderReplay loads while four lanes write random keys as fast as they can.
func BenchmarkLoadUnderReplay(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		b.Run("narrow", func(b *testing.B) {
			f := newFixture(b, c).copying()
			load := f.benchLoad(b.N, 250)
			var stop atomic.Bool
			var group errgroup.Group
			for lane := range 4 {
				batch := f.batch(lane)
				group.Go(func() error { return f.replayUntil(&stop, batch, make([]record.Row, max(b.N, lanes)), 250) })
			}
			f.measure(b, load)
			stop.Store(true)
			f.ok(group.Wait())
			b.ReportMetric(float64(f.batch(0).From.Batches*4*250)/b.Elapsed().Seconds(), "changes/s")
		})
	})
}

// BenchmarkManyTables times each step for 900 tables, and a log of 50,000 changes. Give it a count of 1.
func BenchmarkManyTables(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		tables := make([]*record.Table, 900)
		for i := range tables {
			tables[i] = accounts()
			tables[i].Name = fmt.Sprint("t", i)
		}
		f := newFixture(b, c, tables...)
		timed := func(name string, step func()) {
			start := time.Now()
			step()
			b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		}
		timed("prepare", func() { f.ok(f.side.Prepare(f.ctx)) })
		timed("open", func() { f.copying() })
		f.benchLoad(50_000, 250)()
		timed("clean", func() { f.copied() })
		timed("sizes", func() { f.okay(f.side.Sizes(f.ctx)) })
		timed("rehearse", func() { f.ok(f.side.Rehearse(f.ctx)) })
		timed("cutover", func() { f.moveFence(side.Sealed, side.Live) })
		start := f.head()
		f.share(50_000, 1000, func(_, from, to int) error { return f.benchWrite(f.ctx, "replace", from, to) })
		timed("log", func() { f.changesSince(start) })
	})
}
