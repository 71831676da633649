package documents

import (
	"bytes"
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// MarkField follows the _id of a marker or a stub. A marker has its round there, or true for round 0.
const MarkField = mapping.ReservedPrefix

// TwinProblem is the problem of a key that several documents have.
const TwinProblem = "documents on several shards have this _id"

// Holding is what a key holds, if anything: a row, a marker or a stub.
type Holding struct {
	Marked bool
	// Stub is the partial row of a stub.
	Stub record.Row
}

// HoldingOf tells what a document is. It needs only the fields of IDAndMark.
func HoldingOf(document bson.Raw) Holding {
	// Tidemark writes the mark straight after the _id, so no row is searched for it.
	second, err := document.IndexErr(1)
	if err != nil || second.Key() != MarkField {
		return Holding{}
	}
	_, stub, _ := second.Value().BinaryOK()
	return Holding{Marked: true, Stub: bytes.Clone(stub)}
}

// Marker reports whether the key holds the marker of a delete.
func (h Holding) Marker() bool { return h.Marked && h.Stub == nil }

// IDAndMark is the projection that HoldingOf needs.
var IDAndMark = call.Doc("_id", 1, MarkField, 1, stubColumns, 1)

// OnlyAMark matches a marker or a stub, and no document that has a column's field outside its _id.
var OnlyAMark = call.Doc("$jsonSchema", call.Doc("required", bson.A{MarkField}, "additionalProperties", false,
	"properties", call.Doc("_id", call.Doc(), MarkField, call.Doc(), stubColumns, call.Doc())))

// Holdings returns what the keys hold, for those that hold anything.
func (c *Collection) Holdings(ctx context.Context, keys []record.Key) (map[string]Holding, error) {
	held := map[string]Holding{}
	return held, c.FindKeys(ctx, keys, IDAndMark, func(key record.Key, document bson.Raw) {
		h := HoldingOf(document)
		if h.Stub != nil {
			h.Stub = refitStub(c.Table, h.Stub, document)
		}
		held[string(key)] = h
	})
}

// AnyMark matches a marker or a stub.
var AnyMark = call.Doc(MarkField, call.Doc("$exists", true))

// MarkersBefore matches the markers of the rounds before one, which is at least 1.
func MarkersBefore(round int64) bson.D {
	return call.Doc("$or", bson.A{call.Doc(MarkField, true), call.Doc(MarkField, call.Doc("$lt", round))})
}

// DeleteWhere removes what the keys hold, if it matches a filter.
func (c *Collection) DeleteWhere(ctx context.Context, keys []record.Key, where bson.D) error {
	for len(keys) > 0 {
		list, _, foreign, rest := c.listIDs(keys)
		filter, among := append(withIDIn(list), where...), options.DeleteMany()
		if keys = rest; c.Route != "" && !foreign {
			filter = append(filter, call.Doc(c.Route, call.Doc("$in", c.routes(list)))...)
			among.SetHint(IDOnly)
		}
		if _, err := c.DeleteMany(ctx, filter, among); err != nil {
			return err
		}
	}
	return nil
}
