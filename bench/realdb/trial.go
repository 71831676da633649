package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

// trial is what one run works on: the source's data, and a new target database.
type trial struct {
	*rig
	data dataset
	// documents is the target, past the fence.
	documents *mongo.Database
	// targetURL is an administrator's, and appURL the application's.
	targetURL, appURL string
	// report is given each result as soon as it is known.
	report func(result)
	// inserted counts the rows that the writers have added, and written the steady loads' writes.
	inserted, written atomic.Int64
	// hotTable is the number of a quiet table that has turned hot, or 0.
	hotTable atomic.Int64
	// finished says that the sides were compared before a finish, and have gone apart since.
	finished bool
}

type run func(context.Context, *trial) error

// play alternates the figure's runs.
func (r *rig) play(ctx context.Context, f figure, report func(result)) error {
	data := f.data
	if data.tables > 1 {
		data.tables, data.largeTables = r.tables, r.largeTables
	}
	data.rows, data.indexes = max(r.scaled(data.rows), f.leastRows), schemas[r.schema]
	if data.smallRows > 0 {
		data.smallRows = max(r.scaled(data.smallRows), trafficRows)
	}
	data.embedded, data.largeHot = data.lines && r.embed, r.largeHot
	made := false
	for range r.rounds {
		for _, run := range f.runs(r) {
			if !made {
				if err := data.create(ctx, r); err != nil {
					return fmt.Errorf("make the data: %w", err)
				}
			}
			made = !data.mixed // which moves the keys
			if err := r.withTarget(ctx, data, report, run); err != nil {
				return err
			}
		}
	}
	return nil
}

// withTarget makes a run into a new database, once both servers have written out all earlier work.
func (r *rig) withTarget(ctx context.Context, data dataset, report func(result), run run) (err error) {
	r.trials++
	name := fmt.Sprint(r.name, "_", r.trials)
	t := &trial{rig: r, data: data, documents: r.mongo.Database(name), report: report}
	t.targetURL = withDatabase(r.mongoURL, name, nil)
	t.appURL = strings.Replace(withDatabase(r.mongoURL, name, r.appUser()), "authSource=admin", "authSource="+name, 1)
	defer func(ctx context.Context) { err = errors.Join(err, t.clear(ctx)) }(context.WithoutCancel(ctx))
	ctx, cancel := context.WithTimeout(ctx, r.limit+r.control+2*stretches*r.duration)
	defer cancel()
	if err := t.command(ctx, t.documents, "createUser", r.name, "pwd", r.password, "roles", bson.A{"readWrite"}); err != nil {
		return err
	}
	_, err = r.admin.Exec(ctx, "CHECKPOINT")
	if err = errors.Join(err, r.awaitStandbys(ctx), t.command(ctx, r.mongo.Database("admin"), "fsync", 1)); err != nil {
		return fmt.Errorf("flush the servers: %w", err)
	}
	if err := run(ctx, t); err != nil || !t.finished {
		return err
	}
	return data.create(ctx, r) // the old tables stay closed
}

// clear drops the target, and the rows that the run has added to the source.
func (t *trial) clear(ctx context.Context) error {
	err := errors.Join(t.command(ctx, t.documents, "dropAllUsersFromDatabase", 1), t.command(ctx, t.documents, "dropAllRolesFromDatabase", 1), t.documents.Drop(ctx))
	if err == nil && t.data.keys == successiveKeys {
		_, err = t.admin.Exec(ctx, "DELETE FROM t0 WHERE id >= $1", t.data.rows)
	}
	return err
}

// command runs a command that is given as alternating names and values.
func (t *trial) command(ctx context.Context, db *mongo.Database, pairs ...any) error {
	var command bson.D
	for i := 0; i < len(pairs); i += 2 {
		command = append(command, bson.E{Key: pairs[i].(string), Value: pairs[i+1]})
	}
	if err := db.RunCommand(ctx, command).Err(); err != nil {
		return fmt.Errorf("%s: %w", pairs[0], err)
	}
	return nil
}

// shardCollections places the collections as Tidemark does, for a tool that leaves that to its user.
func (t *trial) shardCollections(ctx context.Context) (err error) {
	for n := 0; t.shardCount > 0 && !t.data.hasUniqueIndex() && n < t.data.tables && err == nil; n++ {
		err = t.command(ctx, t.mongo.Database("admin"), "shardCollection", t.documents.Name()+"."+tableName(n), "key", bson.M{"_id": "hashed"})
	}
	return err
}

// buildIndexes builds the source's indexes on the target, for a tool that leaves that to its user.
func (t *trial) buildIndexes(ctx context.Context) (err error) {
	var specs bson.A
	for _, index := range t.data.indexes {
		var key bson.D
		for _, column := range index.columns {
			key = append(key, bson.E{Key: column, Value: 1})
		}
		specs = append(specs, bson.M{"name": index.columns[0], "key": key, "unique": index.unique})
	}
	for n := 0; len(specs) > 0 && n < t.data.tables && err == nil; n++ {
		err = t.command(ctx, t.documents, "createIndexes", tableName(n), "indexes", specs)
	}
	return err
}
