package mongo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/replay"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRareShapesOfTablesAndDocuments(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	for name, test := range map[string]func(*testing.T, *mongotest.Cluster){
		"DeepestDocumentIsSetAside": deepestDocumentIsSetAside,
		"PutShowsNoUnreadableValue": putShowsNoUnreadableValue,
		"ManyLabelsFitAnEvent":      manyLabelsFitAnEvent,
		"OtherFieldsTakeRoom":       otherFieldsTakeRoom,
		"ResentFieldsCountInFull":   resentFieldsCountInFull,
		"LongTextMatchesItsPattern": longTextMatchesItsPattern,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func deepestDocumentIsSetAside(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	var nested any = 1
	for range 179 {
		nested = store.Doc("a", nested)
	}
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1, "note", nested)))
	f.okay(f.side.SetAside(f.ctx, f.table, []record.Key{f.key(1)}, func(context.Context) ([]side.Entry, error) { return []side.Entry{{Key: f.key(1)}}, nil }))
	f.ok(f.admin.Collection(replay.AsideCollection).FindOne(f.ctx, store.Doc("part", 0)).Err())
}

func putShowsNoUnreadableValue(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns[1].AlwaysIdentity = true
	f := newFixture(t, c, table)
	f.run(f.admin, "createRole", "blind", "privileges", bson.A{f.on("accounts", "insert", "update")}, "roles", bson.A{})
	f.addUser(f.database.Name, "writer", "blind")
	f.config.AppUsers = []string{"writer"}
	f.side = f.open()
	f.liveWith(account(1, 5, "secret"))
	outcome := f.tryOp(record.Put, record.IntValue(0))
	f.require(errors.Is(outcome.Err, side.ErrForbidden), "the put gave %q (%v)", outcome.Rows, outcome.Err)
	f.ctx = side.WithOwnRights(f.ctx) // as for the pass that writes out a number's zeros
	f.operate(record.Update)
}

func manyLabelsFitAnEvent(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	var labels []string
	for i := range 7000 {
		labels = append(labels, fmt.Sprint("Some language number ", i))
	}
	for i := range 5 {
		table.Columns = append(table.Columns, record.Column{Name: fmt.Sprint("speaks", i), Type: record.Array, Element: record.Literal, Labels: labels})
	}
	f := newFixture(t, c, table)
	f.liveWith()
	catalog, err := f.side.Catalog(f.ctx)
	size := len(catalog["accounts"].Options.Validator)
	f.require(err == nil && size > 0 && 2*size < 16<<20, "an event has the old validator and the new, each of %d bytes (%v)", size, err)
}

func resentFieldsCountInFull(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.table.Columns[2].Field = []string{"about", "note"}
	f.side = f.open()
	f.live().finished()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1, "statement", strings.Repeat("x", 1<<20))))
	f.ctx = side.WithRoom(f.ctx, 4<<20)
	unnamed := record.Value{State: record.Unchanged}
	err := f.execute(slices.Repeat([]record.Op{f.op(record.Add, 1, record.NewRow(unnamed, record.IntValue(1), unnamed))}, 5)...).Err
	f.require(errors.Is(err, side.ErrNoRoom), "5 MiB of writes gave %v", err)
	f.operate(record.Add, record.IntValue(1))
}

func otherFieldsTakeRoom(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.finished()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1, "statement", strings.Repeat("x", 1<<20))))
	f.ctx = side.WithRoom(f.ctx, 4<<20)
	unnamed := record.Value{State: record.Unchanged}
	add := []record.Op{f.op(record.Add, 1, record.NewRow(unnamed, record.IntValue(1), unnamed))}
	err := f.execute(slices.Repeat(add, 45)...).Err
	f.require(errors.Is(err, side.ErrNoRoom), "45 writes beside 1 MiB gave %v", err)
	f.ok(f.execute(slices.Repeat(add, 5)...).Err)
	f.wantMatch("five adds", "balance", 5)
	f.wantMatch("five adds", "statement", strings.Repeat("x", 1<<20))
	f.operate(record.Add, record.IntValue(1))
}

// withPattern returns a live side whose notes must match a pattern, or must not.
func withPattern(t *testing.T, c *mongotest.Cluster, pattern string, matches bool) *fixture {
	table := checkedAccounts()
	holds := &table.Checks[1].Holds
	if holds.Op, holds.Operands[1].Value = record.OpMatches, []byte("(?s)"+pattern); !matches {
		*holds = record.Expr{Op: record.OpNot, Type: record.Bool, Operands: []record.Expr{*holds}}
	}
	f := newFixture(t, c, table)
	f.liveWith()
	return f
}

func longTextMatchesItsPattern(t *testing.T, c *mongotest.Cluster) {
	f := withPattern(t, c, `^.+@.+[.+].+\z`, true)
	f.operate(record.Put, record.IntValue(0), record.TextValue("a@b.c"+strings.Repeat("@", 40_000)))
	f.wantSet(f.admin, false, 1, "note", "a@b?c")
	withPattern(t, c, `^.*[^ ]+\z`, true).operate(record.Put, record.IntValue(0), record.TextValue(strings.Repeat("Q", 6000)+" ok"))
}

func TestLongTextThatMissesAForbiddenPatternIsTaken(t *testing.T) {
	t.Parallel()
	cluster := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []string{`^.*a.*b`, `.*a.+.*b.*@`, `@.*a[.].+b\z`, `^b(@.*a.*b|[.])`, `^.+@.+[.].+\z`} {
		f, forbidden := withPattern(t, cluster, pattern, false), regexp.MustCompile("(?s)"+pattern)
		texts := []string{"b" + strings.Repeat("a", 40_000), strings.Repeat("a", 40_000) + "@é"}
		for range 60 {
			var text []rune
			for range 1 + random.IntN(6) {
				text = append(text, slices.Repeat([]rune("ab@.\né")[random.IntN(6):][:1], 1+random.IntN(2)*70)...)
			}
			texts = append(texts, string(text))
		}
		judged := 360 // characters, under two repeats that overlap
		if strings.Count(pattern, ".*")+strings.Count(pattern, ".+") > 3 {
			judged = 18
		}
		for _, text := range texts {
			err := f.tryOp(record.Put, record.IntValue(0), record.TextValue(text)).Err
			unjudged := err == nil && len([]rune(text)) > judged
			f.require(unjudged || forbidden.MatchString(text) == errors.Is(err, side.ErrInvalid), "under !~ %s, %.500q gave %v", pattern, text, err)
			f.ok(store.IgnoringErr(err, side.ErrInvalid))
		}
	}
	withPattern(t, cluster, `^[a-z]*[ab]+[^@]*\z`, false).operate(record.Put, record.IntValue(0), record.TextValue(strings.Repeat("a", 40_000)+"@"))
}

func TestLookupOfRowsThatHaveTurnedLargeIsBounded(t *testing.T) {
	t.Parallel()
	table := accounts()
	table.Columns[2].Type = record.JSONB
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table).live()
	huge, err := bson.ParseDecimal128("1E+6000")
	f.ok(err)
	request := side.LookupRequest{Table: f.table, Sample: true}
	for id := range int64(12) {
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", id, "note", slices.Repeat(bson.A{huge}, 1000))))
		request.Keys = append(request.Keys, f.key(id))
	}
	span, err := f.side.ReadSpan(f.ctx, request, side.Range{})
	f.require(err == nil && span.Crowded != nil, "a span holds %d rows, and gave %v", len(span.Entries), err)
	request.Sample = false // Replay and the proof take a watermark.
	for room, most := range map[*side.Room]int{side.NewRoom(16 << 20): 16 << 20, nil: side.MaxTxnBytes} {
		request.Room = room
		entries, _, err := f.side.Lookup(f.ctx, request)
		held := 0
		for _, entry := range entries {
			held += len(entry.Row)
		}
		f.require(held <= most && errors.Is(err, side.ErrNoRoom), "one lookup holds %d bytes, and gave %v", held, err)
	}
}
