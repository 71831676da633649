package main

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// returnChanges is the backlog on the way back.
const returnChanges = 2_000_000

// twoWay is a scenario that only Tidemark can play. It is given the source and the target as the application writes them.
type twoWay func(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error

// switching starts a scenario when the copy is proven.
func switching(play twoWay) scenario {
	return withStores(func(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
		if err := t.timeCopy(ctx, m, m.follow); err != nil {
			return err
		}
		return play(ctx, t, m, source, target)
	})
}

func withStores(play twoWay) scenario {
	return func(ctx context.Context, t *trial, m tool) error {
		operator, switches := m.(*tidemark)
		if !switches {
			return errors.New("it has no cutover")
		}
		client, err := mongo.Connect(options.Client().ApplyURI(t.appURL))
		if err != nil {
			return err
		}
		defer func() { _ = client.Disconnect(ctx) }() // nothing is left to send
		return play(ctx, t, operator, rowStore{t}, documentStore{trial: t, parts: t.spread(), app: client.Database(t.documents.Name()).Collection(tableName(0))})
	}
}

// drainBack times the way back, from the end of a pause until the source has every tracer.
func drainBack(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
	target.parts = 1
	if _, err := m.flip(ctx, "cutover"); err != nil {
		return err
	}
	if err := errors.Join(m.ready(ctx), m.pause(ctx, true)); err != nil {
		return err
	}
	changes, err := t.writeInRounds(ctx, target, t.scaled(returnChanges))
	if err == nil {
		err = t.trace(ctx, target)
	}
	if err == nil {
		err = t.timeDrain(ctx, m, "backlog back", source, changes+tracers)
	}
	if err == nil {
		_, err = m.flip(ctx, "rollback")
	}
	return err
}
