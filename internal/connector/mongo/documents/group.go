package documents

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/record"
)

// A group is one update that replaces many documents of a collection. See journal/grouped-updates.md.
const (
	// A group has a pipeline to parse and a query to plan, which fewer rows than leastGroup do not pay for.
	leastGroup, mostGroup = 12, 500
	// leastGrouped is how many rows are worth the command that their groups take.
	leastGrouped = 32
	// groupBytes bounds a group, and groupedRowBytes each of its rows.
	groupBytes, groupedRowBytes = 1 << 20, 32 << 10
	// groupRest is how long a collection goes without groups and inserts after one has failed or fallen short.
	groupRest = 2 * time.Second
)

// ErrHopeFailed says that MongoDB refused one of a group's rows without saying which, or an insert where an upsert may do.
// That ends the transaction. One that is not Hopeful goes through, or names the row.
var ErrHopeFailed = errors.New("MongoDB refused a cheaper form of some writes")

// PutNew is Put of a row that the source did not have before. An insert costs a shard half of what an upsert does.
func (b *Bulk) PutNew(c *Collection, key record.Key, row record.Row) {
	if _, foreign := key.Foreign(); foreign || !b.Hopeful || b.looseKey(c) != nil || !c.takesGroups(time.Now()) {
		b.Put(c, key, row)
		return
	}
	b.add("insert", c, key, func() {
		b.field(c, key, "document", func(dst []byte) ([]byte, error) { return c.appendDocument(dst, row) })
	})
	b.writes[len(b.writes)-1].hoped = true
}

// PutAgain is Put of a row that the source had before, though the key may not hold it yet.
func (b *Bulk) PutAgain(c *Collection, key record.Key, row record.Row) {
	if b.Put(c, key, row); b.looseKey(c) == nil {
		b.writes[len(b.writes)-1].again = true
	}
}

// takesGroups reports whether the collection's rows may share an update. A router finds no Route in a list of ids,
// receipts need a replacement's treatment of timestamps, and the readers of every version expect whole documents in the log.
func (c *Collection) takesGroups(now time.Time) bool {
	rested := c.groupsFrom.Load()
	return c.Route == "" && !c.Table.Claimed && !c.Table.EveryVersion && (rested == nil || now.After(*rested))
}

func (c *Collection) restGroups() { c.groupsFrom.Store(new(time.Now().Add(groupRest))) }

func (w bulkWrite) joinsGroups() bool {
	_, foreign := w.key.Foreign()
	return w.again && !foreign && w.size() <= groupedRowBytes
}

// gatherGroups takes groups out of writes that may go in any order, and of which no two have one key.
func gatherGroups(writes []bulkWrite, now time.Time) (groups [][]bulkWrite, rest []bulkWrite) {
	var collections []*Collection
	joining := map[*Collection][]bulkWrite{}
	for _, w := range writes {
		if c := w.collection; !w.joinsGroups() || !c.takesGroups(now) {
			rest = append(rest, w)
		} else if joining[c] = append(joining[c], w); len(joining[c]) == 1 {
			collections = append(collections, c)
		}
	}
	for _, c := range collections {
		own := joining[c]
		for len(own) >= leastGroup {
			n := 0
			for size := 0; n < min(len(own), mostGroup) && size+own[n].size() <= groupBytes; n++ {
				size += own[n].size()
			}
			groups, own = append(groups, own[:n]), own[n:]
		}
		rest = append(rest, own...)
	}
	if len(writes)-len(rest) < leastGrouped {
		return nil, writes
	}
	return groups, rest
}

// sendGroups sends what it can in groups, and returns the writes that are still to be made.
// A group cannot insert, so those include all of one that did not find each of its documents.
func (b *Bulk) sendGroups(ctx context.Context, writes []bulkWrite) ([]bulkWrite, error) {
	groups, rest := gatherGroups(writes, time.Now())
	if groups == nil {
		return writes, nil
	}
	for len(groups) > 0 {
		var buffer []byte
		var updates []bulkWrite
		bypassed := groups[0][0].collection.Bypassed(ctx) // A bypass covers a whole command.
		for _, group := range groups {
			c, from := group[0].collection, len(buffer)
			if from >= CommandBytes || c.Bypassed(ctx) != bypassed {
				break
			}
			buffer = appendGroup(buffer, b.buffer, group)
			updates = append(updates, bulkWrite{verb: "update", collection: c, from: from, to: len(buffer)})
		}
		found, err := runGroups(ctx, buffer, updates)
		if err != nil {
			return nil, err
		}
		for i, group := range groups[:len(updates)] {
			if found[i] != len(group) {
				group[0].collection.restGroups()
				rest = append(rest, group...)
			}
		}
		groups = groups[len(updates):]
	}
	sortForRuns(rest)
	return rest, nil
}

// runGroups returns how many documents each update found. One that the reply leaves out counts as having found none.
//
// The command is ordered, so that a router sends a group that spans shards by itself. It would crash if one shard
// refused that group and another an earlier one. Groups for one shard go together either way.
func runGroups(ctx context.Context, buffer []byte, updates []bulkWrite) (found []int, _ error) {
	c := updates[0].collection
	command := appendBulkCommand(make([]byte, 0, len(buffer)+128*len(updates)+256), buffer, updates, true, false)
	reply, err := c.Database().Client().Database("admin").RunCommand(ctx, c.withBypass(ctx, command, false)).Raw()
	if err != nil {
		return nil, groupError(err, updates)
	}
	results, _ := reply.Lookup("cursor", "firstBatch").ArrayOK()
	values, err := results.Values()
	if err != nil {
		return nil, err
	}
	found = make([]int, len(updates))
	for _, value := range values {
		result, _ := value.DocumentOK()
		if ok, _ := result.Lookup("ok").AsInt64OK(); ok != 1 {
			return nil, groupError(firstFailure(value, "idx"), updates)
		}
		n, _ := result.Lookup("n").AsInt64OK()
		if i, known := result.Lookup("idx").AsInt64OK(); known && i >= 0 && int(i) < len(found) {
			found[i] = int(n)
		}
	}
	return found, nil
}

// groupError gives ErrHopeFailed for a failure that single writes might avoid or explain.
func groupError(err error, updates []bulkWrite) error {
	failure := asWriteError(err)
	if (failure == nil || failure.code == codeWriteConflict || failure.code == codeNoRoomNow) && !WantsSingly(err) {
		return err
	}
	if failure != nil && failure.index >= 0 && failure.index < len(updates) {
		updates[failure.index].collection.restGroups()
	}
	return ErrHopeFailed
}

// appendGroup appends the fields of the update that gives each document the one at its id's place in a list.
// Both lists are literals, so nothing in them is taken for a path or an operator.
func appendGroup(dst, buffer []byte, group []bulkWrite) []byte {
	idsAt, ids := bsoncore.AppendArrayStart(nil)
	documentsAt, documents := bsoncore.AppendArrayStart(slices.Grow([]byte(nil), len(group)*group[0].size()))
	for i, w := range group {
		filter, rest, _ := bsoncore.ReadElement(buffer[w.from:w.to])
		change, _, _ := bsoncore.ReadElement(rest)
		id := filter.Value().Document().Index(0).Value()
		ids = append(appendItemHeader(ids, id.Type, i), id.Data...)
		documents = append(appendItemHeader(documents, bsoncore.TypeEmbeddedDocument, i), change.Value().Data...)
	}
	ids, documents = CloseDocument(ids, idsAt), CloseDocument(documents, documentsAt)

	n := nest{dst: dst}
	n.document("filter").document("_id").list("$in", ids).end(2)
	n.array(changeField).document("0").document("$replaceWith").array("$arrayElemAt")
	n.document("0").list("$literal", documents).end(1)
	n.document("1").array("$indexOfArray").document("0").list("$literal", ids).end(1)
	n.dst = bsoncore.AppendStringElement(n.dst, "1", "$_id")
	// Without the hint the server would try the hashed index too.
	n.end(len(n.open)).document("hint")
	n.dst = bsoncore.AppendInt32Element(n.dst, "_id", 1)
	return bsoncore.AppendBooleanElement(n.end(1).dst, "multi", true)
}

// nest appends documents and arrays within each other.
type nest struct {
	dst  []byte
	open []int32
}

func (n *nest) begin(typ bson.Type, name string) *nest {
	start, dst := bsoncore.AppendDocumentStart(bsoncore.AppendHeader(n.dst, bsoncore.Type(typ), name))
	n.dst, n.open = dst, append(n.open, start)
	return n
}

func (n *nest) document(name string) *nest { return n.begin(bson.TypeEmbeddedDocument, name) }

func (n *nest) array(name string) *nest { return n.begin(bson.TypeArray, name) }

// list appends a finished array.
func (n *nest) list(name string, array []byte) *nest {
	n.dst = bsoncore.AppendArrayElement(n.dst, name, array)
	return n
}

// end closes the innermost levels.
func (n *nest) end(levels int) *nest {
	for range levels {
		last := len(n.open) - 1
		n.dst, n.open = CloseDocument(n.dst, n.open[last]), n.open[:last]
	}
	return n
}
