package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	backlogChanges = 2_000_000
	// roundChanges keeps the writers in step, so that hot keys are spread evenly.
	roundChanges = 20_000
	// An insert of a wide row counts for wideWeight updates.
	wideWeight = 10
	// tracers are enough new rows to put one at the end of each of a tool's queues.
	tracers = 1000
)

// backlog writes to the source, and returns how many changes it made.
type backlog func(context.Context, *trial) (int64, error)

// swapProcedure has random pairs of rows trade their refs, each pair in a transaction of swapChanges updates.
const swapProcedure = `
	CREATE OR REPLACE PROCEDURE swap(pairs bigint, size bigint) LANGUAGE plpgsql AS $$
	DECLARE a t0; b t0;
	BEGIN
		FOR i IN 1..pairs LOOP
			SELECT * INTO a FROM t0 WHERE id = (SELECT floor(random() * (size / 2))::bigint);
			SELECT * INTO b FROM t0 WHERE id = (SELECT size / 2 + floor(random() * (size / 2))::bigint);
			UPDATE t0 SET ref = '' WHERE id = a.id;
			UPDATE t0 SET ref = a.ref WHERE id = b.id;
			UPDATE t0 SET ref = b.ref WHERE id = a.id;
			SET LOCAL synchronous_commit = off;
			COMMIT;
		END LOOP;
	END $$`

const swapChanges = 3

func singleRows(ctx context.Context, t *trial) (changes int64, err error) {
	wanted := t.scaled(backlogChanges)
	if t.swapEvery == 0 {
		return t.writeInRounds(ctx, rowStore{t}, wanted)
	}
	_, err = t.app.Exec(ctx, swapProcedure)
	for stretch := max(t.swapEvery, roundChanges/10); changes < wanted && err == nil; {
		var n int64
		pairs := stretch / t.swapEvery
		if n, err = t.writeInRounds(ctx, rowStore{t}, stretch); err == nil {
			_, err = t.app.Exec(ctx, "CALL swap($1, $2)", pairs, t.data.rows)
		}
		changes += n + swapChanges*pairs
	}
	return changes, err
}

// writeInRounds inserts where rows are wide, since the logs leave a wide value out of an update.
func (t *trial) writeInRounds(ctx context.Context, s store, wanted int64) (changes int64, err error) {
	if t.data.rowBytes >= wideBytes {
		batches := max(wanted/wideWeight/batchKeys, 1)
		return batches * batchKeys, fanout.Run(ctx, int(batches), writers, func(ctx context.Context, _ int) error { return s.insert(ctx, t.newKeys(batchKeys)) })
	}
	for changes < wanted && err == nil {
		var n int64
		n, err = t.write(ctx, s, min(roundChanges, wanted-changes))
		changes += n
	}
	return changes, err
}

func oneTransaction(ctx context.Context, t *trial) (int64, error) {
	tag, err := t.app.Exec(ctx, "UPDATE t0 SET balance = balance + 1")
	return tag.RowsAffected(), err
}

// traced writes the backlog and then the tracers.
func (b backlog) traced(ctx context.Context, t *trial) (int64, error) {
	changes, err := b(ctx, t)
	if err != nil {
		return 0, err
	}
	return changes + tracers, t.trace(ctx, rowStore{t})
}

func (t *trial) trace(ctx context.Context, s store) error {
	keys := make([]int64, tracers)
	for i := range keys {
		keys[i] = t.data.rows + int64(i)
	}
	return s.insert(ctx, keys)
}

// draining times a tool's copy, and then from the end of a pause until the target has every tracer.
func draining(b backlog) scenario {
	return func(ctx context.Context, t *trial, m tool) error {
		if err := t.timeCopy(ctx, m, m.follow); err != nil {
			return err
		}
		if err := m.pause(ctx, true); err != nil {
			return err
		}
		changes, err := b.traced(ctx, t)
		if err != nil {
			return err
		}
		return t.timeDrain(ctx, m, "backlog", documentStore{trial: t}, changes)
	}
}

// timeDrain ends a pause, and waits until the standby has every tracer.
func (t *trial) timeDrain(ctx context.Context, m tool, step string, standby store, changes int64) error {
	const logged = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint"
	var before, after int64
	if err := t.admin.QueryRow(ctx, logged).Scan(&before); err != nil {
		return err
	}
	elapsed := t.stopwatch(step, m.label(), m.pids)
	err := m.pause(ctx, false)
	if err == nil {
		err = t.awaitTracers(ctx, standby)
	}
	if err == nil {
		err = t.admin.QueryRow(ctx, logged).Scan(&after)
	}
	if err != nil {
		return err
	}
	return t.untilReady(ctx, m, func(rows int64) result {
		res := elapsed(rows)
		res.WALBytes = after - before
		return res
	}, changes)
}

func (t *trial) awaitTracers(ctx context.Context, standby store) (err error) {
	for arrived := []int64(nil); err == nil && len(arrived) < tracers; {
		if err = retry.Sleep(ctx, 5*pollPeriod); err == nil {
			arrived, err = standby.present(ctx, t.data.rows, t.data.rows+tracers)
		}
	}
	return err
}

// readBacklog times PostgreSQL's own reader, which throws the changes away.
func readBacklog(ctx context.Context, t *trial) error {
	for _, sql := range []string{"CREATE PUBLICATION reader FOR TABLE t0", "SELECT pg_create_logical_replication_slot('reader', 'pgoutput')"} {
		if _, err := t.admin.Exec(ctx, sql); err != nil {
			return err
		}
	}
	changes, err := backlog(singleRows).traced(ctx, t)
	var end string
	if err == nil {
		err = t.admin.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&end)
	}
	if err != nil {
		return err
	}
	reader := exec.CommandContext(ctx, "pg_recvlogical", "--dbname", t.sourceURL, "--slot", "reader", "--start", "--no-loop",
		"--endpos", end, "--file", os.DevNull, "--fsync-interval", "0", "--option", "proto_version=1", "--option", "publication_names=reader")
	elapsed := t.stopwatch("backlog", "pg_recvlogical", nil)
	if output, err := reader.CombinedOutput(); err != nil {
		return fmt.Errorf("pg_recvlogical: %w\n%s", err, output)
	}
	res := elapsed(changes)
	res.CPUSeconds.Own = (reader.ProcessState.UserTime() + reader.ProcessState.SystemTime()).Seconds()
	t.report(res)
	return t.dropSlots(ctx)
}
