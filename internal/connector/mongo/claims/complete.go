package claims

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A value with no claim is free only if the claims are complete. A collection vouches for that itself, by documents
// {_id: {_tidemark_complete: N}} that its fill inserts last, so that they go when it is dropped or emptied.
// A reader needs any one of them. There are many, so that no one shard serves every reader.
const (
	voucherField = mapping.ReservedPrefix + "_complete"
	voucherCount = 256
)

type voucher struct {
	id   bson.RawValue
	hash placement.Hash
}

var vouchers = sync.OnceValue(func() []voucher {
	all := make([]voucher, voucherCount)
	for n := range all {
		id := bson.RawValue{Type: bson.TypeEmbeddedDocument, Value: bsoncore.NewDocumentBuilder().AppendInt32(voucherField, int32(n)).Build()}
		all[n] = voucher{id, placement.HashOf(id)}
	}
	return all
})

// voucherNear returns the voucher that is the likeliest to be on the shard of a value's claim.
func voucherNear(value bson.RawValue) Holding {
	hash := placement.HashOf(value)
	return Holding{Value: slices.MinFunc(vouchers(), func(a, b voucher) int { return cmp.Compare(uint64(a.hash^hash), uint64(b.hash^hash)) }).id}
}

// vouched is stored, of one value or more, and also reports whether the claims are complete.
func (r *Rule) vouched(ctx context.Context, holdings []Holding) (claims map[string]Holding, complete bool, err error) {
	voucher := voucherNear(holdings[0].Value)
	claims, err = r.stored(ctx, append(slices.Clip(holdings), voucher), 1)
	_, complete = claims[nameOf(voucher.Value)]
	delete(claims, nameOf(voucher.Value))
	return claims, complete, err
}

// Vouch notes that the claims are complete. It does nothing unless the collection is still the one that was filled.
func (r *Rule) Vouch(ctx context.Context, filled bson.Binary) error {
	var all bson.A
	for _, v := range vouchers() {
		all = append(all, doc("_id", v.id))
	}
	_, err := call.Durably(ctx, r.claims.Database(), doc("insert", r.Collection, "documents", all, "ordered", false, "collectionUUID", filled))
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// Complete reports whether the collection has every voucher.
func (r *Rule) Complete(ctx context.Context) (bool, error) {
	count, err := r.claims.CountDocuments(ctx, doc("_id", doc("$gte", vouchers()[0].id, "$lte", vouchers()[voucherCount-1].id)))
	return count == voucherCount, err
}

// Incomplete is the refusal of a value while the claims are not complete.
func (r *Rule) Incomplete() error {
	return fmt.Errorf("%w: table %q can take no value under the rule %q until collection %q, which was dropped or emptied, has been filled in again",
		side.ErrUnavailable, r.rows.Table.Name, r.Name, r.Collection)
}
