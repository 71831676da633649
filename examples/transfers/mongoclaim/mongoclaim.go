// Package mongoclaim is what a plain driver needs to write a table that has `claims: true`.
//
// Whoever gives a document a unique value takes the value's claim, and sets the fields that Take returns, in one transaction:
//
//	err := mongotx.Run(ctx, payments, func(ctx context.Context) error {
//		fields := bson.M{"reference": reference, "amount": amount}
//		if err := mongoclaim.Take(ctx, payments, "payments_reference_key", id, reference, fields); err != nil {
//			return err
//		}
//		_, err := payments.UpdateByID(ctx, id, mongoclaim.Set(fields), options.UpdateOne().SetUpsert(true))
//		return err
//	}, mongoclaim.Snapshot)
package mongoclaim

import (
	"context"
	"errors"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
)

// ErrTaken stands for a duplicate key. The transaction must not commit.
var ErrTaken = errors.New("another document has the value")

// ErrIncomplete says that the claims were dropped or emptied. No value can be taken until they have been filled in again.
var ErrIncomplete = errors.New("the rule's claims are not complete")

// Snapshot is the setting of a transaction that takes claims. Under any other, it could see a claim and not yet its owner.
var Snapshot = options.Transaction().SetReadConcern(readconcern.Snapshot())

// Take claims a value for a document, and adds the receipt to the fields that the caller will set.
func Take(ctx context.Context, rows *mongo.Collection, rule string, id, value any, fields bson.M) error {
	claims, receipt := rows.Database().Collection("_tidemark_claims."+rows.Name()+"."+rule), "_tidemark_claimed."+rule
	fields[receipt] = bson.A{id, value}

	// Any one of 256 documents, which are spread over the shards, vouches that every value in use has its claim.
	if err := claims.FindOne(ctx, bson.M{"_id": bson.M{"_tidemark_complete": rand.N(256)}}).Err(); errors.Is(err, mongo.ErrNoDocuments) {
		return ErrIncomplete
	} else if err != nil {
		return err
	}

	// The count makes it a write, and so a conflict with any rival, even if the owner stays the same.
	take := bson.M{"$set": bson.M{"owner": id}, "$inc": bson.M{"takes": 1}}
	var before struct{ Owner bson.RawValue }
	err := claims.FindOneAndUpdate(ctx, bson.M{"_id": value}, take, options.FindOneAndUpdate().SetUpsert(true)).Decode(&before)
	if err == nil { // The claim counts only while its owner holds the value.
		err = rows.FindOne(ctx, bson.M{"_id": bson.M{"$eq": before.Owner, "$ne": id}, receipt: bson.A{before.Owner, value}}).Err()
	}
	if err == nil {
		return ErrTaken
	} else if errors.Is(err, mongo.ErrNoDocuments) {
		return nil
	}
	return err
}

// Set returns an update that sets some fields, and with which an upsert passes the validator.
func Set(fields bson.M) bson.A {
	literals := bson.M{}
	for name, value := range fields {
		literals[name] = bson.M{"$literal": value} // A pipeline would take a text that starts with $ for a field.
	}
	blank := bson.M{"$setField": bson.M{"input": "$$ROOT", "field": "_tidemark_blank.ts", "value": bson.Timestamp{}}}
	return bson.A{bson.M{"$set": literals}, bson.M{"$replaceWith": blank}}
}

// GiveUp adds, to the fields that the caller will set, that a document holds no value any more: it gets a null, or leaves a partial rule.
func GiveUp(rule string, fields bson.M) { fields["_tidemark_claimed."+rule] = nil }
