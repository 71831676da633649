package main

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/client/mongotx"
)

type mongoLedger struct{ db *mongo.Database }

func openMongo(url, database string, clients int) (ledger, error) {
	client, err := mongo.Connect(mongotx.Settings(url).SetMinPoolSize(uint64(clients)))
	if err != nil {
		return nil, err
	}
	return mongoLedger{client.Database(database)}, nil
}

func (m mongoLedger) record(ctx context.Context, t transfer) error {
	return mongotx.Run(ctx, m.db.Collection("accounts"), func(ctx context.Context) error {
		// An upsert, because a duplicate key would end the transaction before a
		// commit had shown that a majority has the earlier try.
		fields := bson.M{"payer": t.Payer, "payee": t.Payee, "amount": t.Amount}
		inserted, err := m.db.Collection("transfers").UpdateByID(ctx, t.ID, bson.M{"$setOnInsert": fields}, options.UpdateOne().SetUpsert(true))
		if err != nil || inserted.UpsertedCount == 0 {
			return err
		}
		if err := m.add(ctx, t.Payer, -t.Amount); err != nil {
			return err
		}
		return m.add(ctx, t.Payee, t.Amount)
	})
}

func (m mongoLedger) add(ctx context.Context, account, amount int64) error {
	_, err := m.db.Collection("accounts").UpdateByID(ctx, account, bson.M{"$inc": bson.M{"balance": amount}})
	return err
}

const (
	unauthorized = 13    // the fence refuses
	blocked      = 371   // MongoDB's write block refuses
	interrupted  = 11601 // the fence ended the command
	// The fence ended the transaction. This does not always come with a label.
	noSuchTransaction = 251
	// mongo.IsTimeout misses these two among a reply's write errors.
	maxTimeExpired, exceededTimeLimit = 50, 262
)

func (mongoLedger) retryable(err error) bool {
	failure, answered := errors.AsType[mongo.ServerError](err)
	return !answered || mongo.IsNetworkError(err) || mongo.IsTimeout(err) ||
		slices.ContainsFunc([]int{unauthorized, blocked, interrupted, noSuchTransaction, maxTimeExpired, exceededTimeLimit}, failure.HasErrorCode) ||
		slices.ContainsFunc([]string{"TransientTransactionError", "UnknownTransactionCommitResult"}, failure.HasErrorLabel)
}
