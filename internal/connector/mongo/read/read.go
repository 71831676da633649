package read

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	stubProblem = "the copy has yet to complete the row"
	// readingLife is how long reads may share a snapshot. The older it is, the more keys seem to differ.
	readingLife = 250 * time.Millisecond
	// assumedDocumentBytes sizes the first scan of a table.
	assumedDocumentBytes = 1 << 10
	// KeyBytes is what a key counts for in a scan of keys.
	KeyBytes        = 32
	maxScanRows     = 1 << 18
	samplesPerRange = 32
	minSamples      = 512
	maxSamples      = 100_000
)

// A Range's bound is formatVersion as one byte and then {_id: value}. From is
// inside the range and To is not.
func boundOf(id bson.RawValue) []byte {
	start, dst := bsoncore.AppendDocumentStart([]byte{store.FormatVersion})
	return documents.CloseDocument(append(bsoncore.AppendHeader(dst, bsoncore.Type(id.Type), "_id"), id.Value...), start)
}

func boundsOf(r side.Range) (from, to bson.Raw, err error) {
	var bounds [2]bson.Raw
	for i, bound := range [][]byte{r.From, r.To} {
		if len(bound) == 0 {
			continue
		}
		if bounds[i] = bound[1:]; bound[0] != store.FormatVersion || bounds[i].Validate() != nil {
			return nil, nil, fmt.Errorf("%w: a range of format version %d", record.ErrMalformed, bound[0])
		}
	}
	return bounds[0], bounds[1], nil
}

// Sizes adds up the statistics of each collection's shards.
func (s *Reader) Sizes(ctx context.Context) ([]side.Size, error) {
	sizes := make([]side.Size, len(s.Config.Tables))
	places := make(map[*record.Table]*side.Size, len(sizes))
	for i, t := range s.Config.Tables {
		places[t] = &sizes[i]
	}
	return sizes, store.InParallel(ctx, s.Config.Tables, func(ctx context.Context, t *record.Table) error {
		found, err := s.CollectionOf(t).Aggregate(ctx, bson.A{
			store.Doc("$collStats", store.Doc("storageStats", store.Doc())),
			store.Doc("$group", store.Doc("_id", 0, "rows", store.Doc("$sum", "$storageStats.count"), "bytes", store.Doc("$sum", "$storageStats.size"))),
		})
		totals, err := store.All[side.Size](ctx, found, err)
		if len(totals) > 0 {
			*places[t] = totals[0]
		}
		return store.Ignoring(err, store.CodeNamespaceNotFound)
	})
}

// Between returns a filter for the documents of a range, which compares them with its first bound by $gt or $gte.
func Between(r side.Range, above string) (bson.D, error) {
	from, to, err := boundsOf(r)
	if err != nil {
		return nil, err
	}
	inside := bson.A{} // $expr compares across types, as the index does
	for operator, bound := range map[string]bson.Raw{above: from, "$lt": to} {
		if bound != nil {
			inside = append(inside, store.Doc(operator, bson.A{"$_id", store.Doc("$literal", bound.Lookup("_id"))}))
		}
	}
	return store.Doc("$expr", store.Doc("$and", inside)), nil
}

// Split cuts at ids that the server samples and sorts.
func (s *Reader) Split(ctx context.Context, t *record.Table, r side.Range, n int) ([]side.Range, error) {
	inside, err := Between(r, "$gt")
	if err != nil {
		return nil, err
	}
	found, err := s.CollectionOf(t).Aggregate(ctx, bson.A{
		store.Doc("$sample", store.Doc("size", min(max(n*samplesPerRange, minSamples), maxSamples))),
		store.Doc("$group", store.Doc("_id", "$_id")), store.Doc("$match", inside), store.Doc("$sort", store.IDOnly),
	})
	samples, err := store.All[bson.Raw](ctx, found, err)
	if err != nil {
		return nil, err
	}
	var ranges []side.Range
	for i, parts := 1, min(n, len(samples)); i < parts; i++ {
		cut := boundOf(samples[i*len(samples)/parts].Lookup("_id"))
		ranges, r.From = append(ranges, side.Range{From: r.From, To: cut}), cut
	}
	return append(ranges, r), nil
}

// reader makes entries of one table's documents.
type reader struct {
	documents.Arena
	collection *store.Collection
	keysOnly   bool
	// marks says that the copy is not over. After it, a marked document is
	// someone else's, and is reported like any that fits no row.
	marks bool
	// shards is how many a scan merges, as far as is known.
	shards int
}

func (s *Reader) newReader(ctx context.Context, t *record.Table, keysOnly bool) (*reader, error) {
	v, err := s.ReadScope(ctx, store.Scope{Tables: []*record.Table{t}})
	if err != nil {
		return nil, err
	}
	r := &reader{collection: s.CollectionOf(t), keysOnly: keysOnly, marks: v.Gates[t.Name].Step != side.GateClean, shards: 1}
	if r.collection.Place.ShardKey != nil {
		r.shards = max(s.Config.Placement.Shards, 1)
	}
	return r, nil
}

func (r *reader) projection() bson.D {
	switch {
	case !r.keysOnly:
		return nil
	case r.marks:
		return documents.IDAndMark
	default:
		return store.IDOnly // answered from the index alone
	}
}

func (r *reader) read(document bson.Raw, expect record.Row) side.Entry {
	if r.marks {
		if h := documents.HoldingOf(document); h.Marker() {
			return side.Entry{}
		} else if h.Marked {
			return side.Entry{Problem: stubProblem, Stub: new(h.Stub)}
		}
	}
	if r.keysOnly {
		return side.Entry{Row: record.Row{}}
	}
	return r.Decode(r.collection.Collection, document, expect)
}

// atSnapshot is atPresent, but spares a read that needs no watermark the writes that it can.
func (s *Reader) atSnapshot(ctx context.Context, sample bool, asOf side.Positions, read func(context.Context) error) (side.Positions, error) {
	if !sample {
		return s.AtPresent(side.OnReplicas(ctx, false), read)
	}
	last := s.lastReading.Load()
	if len(asOf) == 0 || last == nil || last.Commit < asOf[0].Commit || time.Since(last.At) > readingLife {
		now, err := s.Clock.Now(ctx)
		if err != nil {
			return nil, err
		}
		last = &store.TimedReading{Commit: now, At: time.Now()}
		s.lastReading.Store(last)
	}
	return nil, s.Secondaries.read(ctx, func(ctx context.Context) error { return s.AtReading(ctx, *last, read) })
}

// Scan reads a chunk in _id order, from one snapshot.
func (s *Reader) Scan(ctx context.Context, request side.ScanRequest) (chunk side.Chunk, err error) {
	high, err := s.atSnapshot(ctx, request.Sample, request.AsOf, func(ctx context.Context) error {
		r, err := s.newReader(ctx, request.Table, request.KeysOnly)
		if err == nil {
			chunk, err = r.scan(ctx, request.Range, request.MaxBytes)
		}
		return err
	})
	chunk.High = high
	return chunk, err
}

func (r *reader) scan(ctx context.Context, part side.Range, maxBytes int) (side.Chunk, error) {
	from, to, err := boundsOf(part)
	if err != nil {
		return side.Chunk{}, err
	}
	c, each := r.collection, KeyBytes
	if !r.keysOnly {
		each = int(cmp.Or(c.DocumentBytes.Load(), assumedDocumentBytes))
	}
	rows := min(max(maxBytes/each, 1), maxScanRows)
	// The one document more says where the rest starts.
	find := documents.InIDOrder(from, to).SetLimit(int64(rows) + 1).SetBatchSize(int32(r.shardShare(rows)) + 2)
	if r.keysOnly {
		find.SetProjection(r.projection())
	}
	cursor, err := membersFor(ctx, c).Find(ctx, store.Doc(), find)
	if err != nil {
		return side.Chunk{}, err
	}
	defer cursor.Close(ctx)
	chunk := side.Chunk{Entries: make([]side.Entry, 0, min(rows, cursor.RemainingBatchLength()*r.shards)), Last: true}
	count, size := 0, 0
	add := func(key record.Key, document bson.Raw) {
		entry := r.read(document, nil)
		if size += max(len(document), len(entry.Row)); entry.Exists() {
			entry.Key = r.Keep(key)
			if entry.Problem != "" && !r.keysOnly {
				entry.Stored = mapping.DocumentJSON(document)
			}
			chunk.Entries = append(chunk.Entries, entry)
		}
	}
	var key record.Key
	for ; cursor.Next(ctx); count++ {
		id := cursor.Current.Lookup("_id")
		if count == rows || count > 0 && size >= maxBytes {
			chunk.Rest, chunk.Last = side.Range{From: boundOf(id), To: part.To}, false
			break
		}
		key = c.Codec.AppendKey(key[:0], id)
		add(key, cursor.Current)
	}
	if count > 0 && !r.keysOnly {
		c.DocumentBytes.Store(int64(size / count))
	}
	if err = cursor.Err(); err == nil && chunk.Last && from != nil && to == nil {
		_, err = c.Visit(ctx, store.Doc("_id", bson.MaxKey{}), 1, r.projection(), add) // which documents.InIDOrder has missed
	}
	return chunk, err
}

// shardShare is how many of so many documents one shard is likely to have, at most.
// A router asks every shard for a whole batch, and throws away what it does not need.
func (r *reader) shardShare(rows int) int {
	even := rows / r.shards
	return min(even+4*int(math.Sqrt(float64(even)))+1, rows)
}
