package changestream

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// PrivatePrefix begins the private name of a closed copy.
const PrivatePrefix = mapping.ReservedPrefix + "_copy."

// Event is a change event, as far as the query's pipeline leaves its fields.
type Event struct {
	Commit    uint64
	Operation string
	// Collection is from a field of that name, which the pipeline must add.
	Collection string
	ID         bson.RawValue
	// Key is the document's _id and shard key. Loose says that it shows a shard key with a field outside _id.
	Key      bson.Raw
	Loose    bool
	Document bson.Raw
	// Description is what an update changed.
	Description bson.Raw
	// Txn is a hash of the session and the number of the event's transaction, or 0 if it had none.
	Txn uint64
	// Row and Overtaken are for the reader's caller to set. Row is the partial row of an update
	// that needs no document, and an overtaken event is left out for another of its document.
	Row       record.Row
	Overtaken bool
	// Twin, which the caller sets too, marks an insert of an _id that another shard has.
	Twin bool
	// The caller also sets Stamp. Until, if it is higher, is the stamp of a later change that stands in for this one, or that this one shows.
	Stamp, Until uint64

	renamedTo bson.Raw
	private   bool
	// token orders the events of one commit.
	token []byte
	bytes int
}

// ChangesRow reports whether the event is of one document.
func (e *Event) ChangesRow() bool {
	return e.Operation == "insert" || e.Operation == "replace" || e.Operation == "update" || e.Operation == "delete"
}

// Emptied names the collections of a database that a drop or a rename left without their documents.
func (e *Event) Emptied(database string) []string {
	if e.Operation != "drop" && e.Operation != "rename" {
		return nil
	}
	if e.private && e.Operation == "drop" { // a decoy
		return nil
	}
	if strings.HasPrefix(e.Collection, mapping.ReservedPrefix+".") { // a wipe has replaced a collection
		return nil
	}
	if db, _ := e.renamedTo.Lookup("db").StringValueOK(); db == database {
		to := strings.TrimPrefix(e.renamedTo.Lookup("coll").StringValue(), PrivatePrefix)
		if to == e.Collection { // a trade of names
			return nil
		}
		return []string{e.Collection, to}
	}
	return []string{e.Collection}
}

func parseEvent(raw bson.Raw) (e Event, err error) {
	e.bytes = len(raw) + eventBytes
	for rest := []byte(raw[4 : len(raw)-1]); len(rest) > 0 && err == nil; {
		element, after, ok := bsoncore.ReadElement(rest)
		if !ok {
			return e, fmt.Errorf("%w: a change event", record.ErrMalformed)
		}
		value := bson.RawElement(element).Value()
		inner, _ := value.DocumentOK()
		switch rest = after; string(element.KeyBytes()) {
		case "_id":
			e.token = tokenDigits(inner)
			e.Commit, err = tokenCommit(inner)
		case "operationType":
			e.Operation, _ = value.StringValueOK()
		case "collection":
			name, _ := value.StringValueOK()
			e.Collection, e.private = strings.CutPrefix(name, PrivatePrefix)
		case "to":
			e.renamedTo = inner
		case "documentKey":
			e.Key = inner
			e.ID, e.Loose = parseKey(inner)
		case "fullDocument":
			e.Document = inner
		case "lsid":
			e.Txn ^= sessionHash(inner)
		case "txnNumber":
			e.Txn ^= xxh3.Hash(value.Value)
		case "updateDescription":
			e.Description = inner
		}
	}
	return e, err
}

// TxnOf returns the Event.Txn of a session's transaction.
func TxnOf(session bson.Raw, number bson.RawValue) uint64 {
	return sessionHash(session) ^ xxh3.Hash(number.Value)
}

// sessionHash tells apart a router's own sessions too, which have the id of the one that they serve.
func sessionHash(session bson.Raw) uint64 {
	return xxh3.HashSeed(session.Lookup("id").Value, xxh3.Hash(session.Lookup("txnUUID").Value))
}

func parseKey(key bson.Raw) (id bson.RawValue, loose bool) {
	if len(key) == 0 {
		return id, false
	}
	for rest := []byte(key[4 : len(key)-1]); ; {
		element, after, ok := bsoncore.ReadElement(rest)
		if !ok {
			return id, loose
		}
		if rest = after; string(element.KeyBytes()) == "_id" {
			id = bson.RawElement(element).Value()
		} else if !WithinID(element.Key()) {
			loose = true
		}
	}
}

// WithinID reports whether a field of a shard key is _id or a part of it.
func WithinID(path string) bool { return path == "_id" || strings.HasPrefix(path, "_id.") }

// fragments holds the fields of a split event so far.
type fragments []byte

// join returns a whole event, or nil if this is a fragment and more will follow.
func (f *fragments) join(raw bson.Raw) bson.Raw {
	split, ok := raw.Lookup("splitEvent").DocumentOK()
	if !ok {
		return raw
	}
	fragment := split.Lookup("fragment").AsInt64()
	if fragment == 1 {
		_, *f = bsoncore.AppendDocumentStart(nil)
	}
	if *f = append(*f, raw[4:len(raw)-1]...); fragment < split.Lookup("of").AsInt64() {
		return nil
	}
	whole := closeDocument(*f, 0)
	*f = nil
	return whole
}

func closeDocument(dst []byte, start int32) []byte {
	dst, _ = bsoncore.AppendDocumentEnd(dst, start) // It fails only for a start past the end.
	return dst
}
