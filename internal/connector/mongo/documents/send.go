package documents

import (
	"context"
	"errors"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/side"
)

// leastUpdateRun is how many updates of one collection are worth a command of their
// own. The server takes them about a tenth faster so than within a bulkWrite.
const leastUpdateRun = 100

// Send runs the writes, through a router if sharded. A row that MongoDB cannot hold gives a *Fault.
func (b *Bulk) Send(ctx context.Context, sharded bool) error {
	for c, writes := range b.loose {
		if err := b.locate(ctx, c, writes); err != nil {
			return err
		}
	}
	if b.err != nil {
		return b.err
	}
	early, ordered, free := []bulkWrite(nil), b.writes, []bulkWrite(nil)
	if sharded { // A router sends ordered writes one at a time wherever the shard changes.
		early, ordered, free = b.splitByOrder()
	}
	err := b.sendWrites(ctx, early, false)
	if err == nil {
		err = b.sendWrites(ctx, ordered, true)
	}
	if err == nil && b.Hopeful {
		free, err = b.sendGroups(ctx, free)
	}
	if err == nil {
		err = b.sendWrites(ctx, free, false)
	}
	if err != nil {
		return err
	}
	return b.proofread(ctx)
}

// keepsOrder reports whether a unique index must judge a collection's writes in the order in which they came.
func (b *Bulk) keepsOrder(c *Collection) bool { return !b.AnyOrder && c.Table.HasIndexedRule() }

// splitByOrder tells the writes whose order can matter from those that go before them, and from the rest.
func (b *Bulk) splitByOrder() (early, ordered, free []bulkWrite) {
	counts := make(map[uint64]int, len(b.writes))
	for _, w := range b.writes {
		if !w.early {
			counts[w.fingerprint()]++
		}
	}
	for _, w := range b.writes {
		switch {
		case w.early:
			early = append(early, w)
		case counts[w.fingerprint()] > 1 || b.keepsOrder(w.collection):
			ordered = append(ordered, w)
		default:
			free = append(free, w)
		}
	}
	sortForRuns(free)
	return early, ordered, free
}

// sortForRuns brings updates together, for longer runs of them.
func sortForRuns(writes []bulkWrite) {
	slices.SortStableFunc(writes, func(v, w bulkWrite) int { return strings.Compare(v.verb, w.verb) })
}

func (b *Bulk) sendWrites(ctx context.Context, writes []bulkWrite, ordered bool) error {
	limit := commandWrites
	if b.Singly {
		limit = 1
	}
	for len(writes) > 0 {
		most, send := min(len(writes), limit), sendBulkWrite
		if run := updateRun(writes[:most]); run >= leastUpdateRun || run == len(writes) {
			most, send = run, sendUpdate
		}
		n, size := 1, writes[0].size()
		// A bypass covers a whole command.
		bypassed := writes[0].collection.Bypassed(ctx)
		for ; n < most && size+writes[n].size() <= CommandBytes && writes[n].collection.Bypassed(ctx) == bypassed; n++ {
			size += writes[n].size()
		}
		err := send(ctx, make([]byte, 0, size+32*n+256), b.buffer, writes[:n], ordered)
		if err != nil && slices.ContainsFunc(writes[:n], func(w bulkWrite) bool { return w.hoped }) {
			return groupError(err, writes[:n])
		} else if i, ok := blamed(err, n); ok {
			return writes[i].fault(asWriteError(err))
		} else if err != nil {
			return err
		}
		writes = writes[n:]
	}
	return nil
}

// fault tells an orphan from a row's own fault. Reads and deletes pass over an orphan, but it keeps its place in its shard's _id index.
func (w bulkWrite) fault(failure *WriteError) *Fault {
	if w.vacant && failure.code == codeDuplicateKey && failure.ofID {
		return &Fault{side.Rejection{Table: w.collection.Table, Key: w.key, Reason: side.OrphanInTheWay}}
	}
	return w.collection.fault(w.key, failure)
}

// updateRun counts the writes, from the first, that update one collection.
func updateRun(writes []bulkWrite) (n int) {
	for n < len(writes) && writes[n].verb == "update" && writes[n].collection == writes[0].collection {
		n++
	}
	return n
}

// sendUpdate first sends the expected writes as plain updates, for which the server needs no query plan.
// If one finds nothing, all go again as they are. Where order does not matter, that changes nothing twice.
func sendUpdate(ctx context.Context, dst, buffer []byte, writes []bulkWrite, ordered bool) error {
	c := writes[0].collection
	if !ordered && slices.ContainsFunc(writes, func(w bulkWrite) bool { return w.expected }) {
		written, err := c.runWrites(ctx, appendUpdate(dst, buffer, writes, ordered, true))
		if err != nil || written == len(writes) {
			return err
		}
	}
	_, err := c.runWrites(ctx, appendUpdate(dst, buffer, writes, ordered, false))
	return err
}

func appendUpdate(dst, buffer []byte, writes []bulkWrite, ordered, hopeful bool) bson.Raw {
	c := writes[0].collection
	start, dst := bsoncore.AppendDocumentStart(dst)
	dst = bsoncore.AppendBooleanElement(bsoncore.AppendStringElement(dst, "update", c.Name()), "ordered", ordered)
	list, dst := bsoncore.AppendArrayElementStart(dst, "updates")
	for i, w := range writes {
		var item int32
		item, dst = bsoncore.AppendDocumentStart(appendItemHeader(dst, bsoncore.TypeEmbeddedDocument, i))
		filter, rest, _ := bsoncore.ReadElement(buffer[w.from:w.to])
		change, rest, _ := bsoncore.ReadElement(rest)
		dst = bsoncore.AppendValueElement(bsoncore.AppendValueElement(dst, "q", filter.Value()), "u", change.Value())
		if !hopeful || !w.expected {
			dst = append(dst, rest...) // whether to upsert
		}
		dst = CloseDocument(dst, item)
	}
	return CloseDocument(CloseDocument(dst, list), start)
}

// runWrites runs an insert or an update command, and returns how many documents it
// found or made. The failure of one write gives a *WriteError.
func (c *Collection) runWrites(ctx context.Context, command bson.Raw) (written int, err error) {
	reply, err := c.Database().RunCommand(ctx, c.withBypass(ctx, command, c.Table.Claimed)).Raw()
	if failure := firstFailure(reply.Lookup("writeErrors", "0"), "index"); failure != nil && !session.Aborted(err) {
		return 0, failure
	}
	n, _ := reply.Lookup("n").AsInt64OK()
	return int(n), err
}

func sendBulkWrite(ctx context.Context, dst, buffer []byte, writes []bulkWrite, ordered bool) error {
	c := writes[0].collection
	receipts := slices.ContainsFunc(writes, func(w bulkWrite) bool { return w.collection.Table.Claimed })
	reply, err := c.Database().Client().Database("admin").RunCommand(ctx, c.withBypass(ctx, appendBulkCommand(dst, buffer, writes, ordered, true), receipts)).Raw()
	if err != nil {
		return err
	}
	return firstFailure(reply.Lookup("cursor", "firstBatch", "0"), "idx")
}

func appendBulkCommand(dst, buffer []byte, writes []bulkWrite, ordered, errorsOnly bool) bson.Raw {
	start, dst := bsoncore.AppendDocumentStart(dst)
	dst = bsoncore.AppendBooleanElement(bsoncore.AppendInt32Element(dst, "bulkWrite", 1), "errorsOnly", errorsOnly)
	list, dst := bsoncore.AppendArrayElementStart(bsoncore.AppendBooleanElement(dst, "ordered", ordered), "ops")
	var item int32
	var collections []*Collection
	numbers := map[*Collection]int32{}
	for i, w := range writes {
		number, known := numbers[w.collection]
		if !known {
			number = int32(len(collections))
			numbers[w.collection], collections = number, append(collections, w.collection)
		}
		item, dst = bsoncore.AppendDocumentStart(appendItemHeader(dst, bsoncore.TypeEmbeddedDocument, i))
		dst = CloseDocument(append(bsoncore.AppendInt32Element(dst, w.verb, number), buffer[w.from:w.to]...), item)
	}
	list, dst = bsoncore.AppendArrayElementStart(CloseDocument(dst, list), "nsInfo")
	for i, c := range collections {
		item, dst = bsoncore.AppendDocumentStart(appendItemHeader(dst, bsoncore.TypeEmbeddedDocument, i))
		dst = CloseDocument(bsoncore.AppendStringElement(dst, "ns", c.Database().Name()+"."+c.Name()), item)
	}
	return CloseDocument(CloseDocument(dst, list), start)
}

// firstFailure reads the server's report of a failed write, if there is one.
func firstFailure(report bson.RawValue, indexField string) error {
	failure, ok := report.DocumentOK()
	if !ok {
		return nil
	}
	index, _ := failure.Lookup(indexField).AsInt64OK()
	code, _ := failure.Lookup("code").AsInt64OK()
	title, _ := failure.Lookup("errInfo", "details", "title").StringValueOK()
	pattern, _ := failure.Lookup("keyPattern").DocumentOK()
	fields, _ := pattern.Elements()
	breach := breachReason.Find(failure.Lookup("errInfo", "details").Value)
	message, _ := failure.Lookup("errmsg").StringValueOK()
	strained := code == codeNoRoomNow || code == codeTooLargeForCache || code == codeWriteConflict && strings.Contains(message, rolledBackForRoom)
	return &WriteError{index: int(index), code: int(code), strained: strained, breach: string(breach), shut: title == ShutterTitle, ofID: len(fields) == 1 && fields[0].Key() == "_id"}
}

// asWriteError returns the failure of one write that err stands for, or nil.
func asWriteError(err error) *WriteError {
	if failure, ok := errors.AsType[*WriteError](err); ok {
		return failure
	}
	for code := range rowFaults {
		if call.HasCode(err, code) {
			return &WriteError{index: -1, code: code}
		}
	}
	return nil
}

// blamed says which of a command's n writes failed because of its row.
func blamed(err error, n int) (index int, ok bool) {
	failure := asWriteError(err)
	if failure == nil || !failure.BlamesRow() {
		return 0, false
	}
	return max(failure.index, 0), failure.index < n && (failure.index >= 0 || n == 1)
}
