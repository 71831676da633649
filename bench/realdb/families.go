package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// Each row of t0 has 1 to 20 lines of 150 bytes. One in largeEvery has largeFamily, and so do the first few, which are hot, with --large-hot.
const (
	largeFamily = 2000
	largeEvery  = 5000
)

func (d dataset) linesOf(parent int64) int64 {
	if parent < d.largeHot || parent%largeEvery == hotKeys {
		return largeFamily
	}
	return 1 + parent*7%20
}

// linesSchema has its own bump. Of ten writes, eight update a line, one deletes a line and inserts it anew, and one updates the parent.
func (d dataset) linesSchema() string {
	return fmt.Sprintf(`
	CREATE FUNCTION lines_of(parent bigint) RETURNS bigint RETURN CASE WHEN parent < %[3]d OR parent %% %[2]d = %[4]d THEN %[1]d ELSE 1 + parent * 7 %% 20 END;
	CREATE TABLE lines (id bigint, parent bigint NOT NULL, qty bigint, memo text);
	INSERT INTO lines SELECT id * %[1]d + n, id, 0, md5(ref || n) || md5(n || ref) || md5(memo || n) || left(md5(n || memo), 24)
		FROM t0, generate_series(0, lines_of(id) - 1) AS n ORDER BY 1;
	ALTER TABLE lines ADD PRIMARY KEY (id), ADD FOREIGN KEY (parent) REFERENCES t0;
	CREATE UNIQUE INDEX lines_link ON lines (parent, id);
	ALTER TABLE lines REPLICA IDENTITY USING INDEX lines_link;
	CREATE PROCEDURE bump(keys bigint[]) LANGUAGE plpgsql AS $$
	DECLARE key bigint; line bigint;
	BEGIN
		FOREACH key IN ARRAY keys LOOP
			line := key * %[1]d + floor(random() * lines_of(key));
			CASE floor(random() * 10)
			WHEN 0 THEN UPDATE t0 SET balance = balance + 1 WHERE id = key;
			WHEN 1 THEN DELETE FROM lines WHERE id = line; INSERT INTO lines VALUES (line, key, 0, lpad(line::text, 120, 'x'));
			ELSE UPDATE lines SET qty = qty + 1 WHERE id = line;
			END CASE;
			SET LOCAL synchronous_commit = off;
			COMMIT;
		END LOOP;
	END $$`, largeFamily, largeEvery, d.largeHot, hotKeys)
}

type line struct {
	ID     int64  `bson:"id"`
	Parent int64  `bson:"parent,omitempty"`
	Qty    int64  `bson:"qty"`
	Memo   string `bson:"memo"`
}

func families(s scenario) figure {
	f := trafficOn(500_000, func(r *rig) []run { return r.eachTidemark(s) })
	f.data.lines = true
	return f
}

// bumpLines is what the source's bump does to lines.
func (s documentStore) bumpLines(ctx context.Context, keys []int64) error {
	type M = bson.M
	var parents, lines []mongo.WriteModel
	update := func(filter, change M) mongo.WriteModel {
		return mongo.NewUpdateOneModel().SetFilter(filter).SetUpdate(change)
	}
	for _, key := range keys {
		id := key*largeFamily + rand.N(s.data.linesOf(key))
		fresh := line{ID: id, Memo: fmt.Sprintf("%120d", id)}
		switch kind := rand.N(10); {
		case kind == 0:
			parents = append(parents, update(M{"_id": key}, M{"$inc": M{"balance": 1}}))
		case kind == 1 && s.data.embedded:
			parents = append(parents, update(M{"_id": key}, M{"$pull": M{"lines": M{"id": id}}}), update(M{"_id": key}, M{"$push": M{"lines": fresh}}))
		case s.data.embedded:
			parents = append(parents, update(M{"_id": key, "lines.id": id}, M{"$inc": M{"lines.$.qty": 1}}))
		case kind == 1:
			lines = append(lines, mongo.NewDeleteOneModel().SetFilter(M{"_id": id}),
				mongo.NewInsertOneModel().SetDocument(M{"_id": id, "parent": key, "qty": fresh.Qty, "memo": fresh.Memo}))
		default:
			lines = append(lines, update(M{"_id": id}, M{"$inc": M{"qty": 1}}))
		}
	}
	for name, models := range map[string][]mongo.WriteModel{tableName(0): parents, "lines": lines} {
		if len(models) == 0 {
			continue
		}
		if _, err := s.app.Database().Collection(name).BulkWrite(ctx, models); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) checkLines(ctx context.Context) error {
	var l line
	var source, target digest
	add := func(to *digest) { to.rows, to.sum = to.rows+1, to.sum+xxh3.HashString(fmt.Sprint(l)) }
	rows, _ := t.admin.Query(ctx, "SELECT id, parent, qty, memo FROM lines")
	if _, err := pgx.ForEachRow(rows, []any{&l.ID, &l.Parent, &l.Qty, &l.Memo}, func() error { add(&source); return nil }); err != nil {
		return err
	}
	from, asRows := "lines", bson.A{bson.M{"$set": bson.M{"id": "$_id"}}}
	if t.data.embedded {
		from, asRows = tableName(0), bson.A{bson.M{"$unwind": "$lines"}, bson.M{"$set": bson.M{"lines.parent": "$_id"}}, bson.M{"$replaceWith": "$lines"}}
	}
	cursor, err := t.documents.Collection(from).Aggregate(ctx, asRows)
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for err == nil && cursor.Next(ctx) {
		l = line{}
		err = cursor.Decode(&l)
		add(&target)
	}
	if err = errors.Join(err, cursor.Err()); err == nil && source != target {
		err = fmt.Errorf("the source has %d lines that sum to %x, and the target %d that sum to %x", source.rows, source.sum, target.rows, target.sum)
	}
	return err
}

// drainAndWriteSteadily ends with the application's reads on the source beside --writes, first with replay paused and then with it running.
func drainAndWriteSteadily(ctx context.Context, t *trial, m *tidemark, source rowStore, _ documentStore) error {
	err := draining(singleRows)(ctx, t, m)
	if err == nil {
		err = errors.Join(m.pause(ctx, true), t.timeReads(ctx, m, "paused", source), m.pause(ctx, false), m.catchUp(ctx))
	}
	if err != nil {
		return err
	}
	return errors.Join(t.timeReads(ctx, m, "steady", source), m.catchUp(ctx))
}

// catchUp returns once every write so far has been replayed and read back.
func (m *tidemark) catchUp(ctx context.Context) error {
	_, err := m.run(ctx, "verify")
	return err
}

// timeReads writes a few keys at a time, so that a hot parent changes in every batch.
func (t *trial) timeReads(ctx context.Context, m *tidemark, setting string, source rowStore) (err error) {
	const size = 4
	l, before := t.newLoad(ctx), t.written.Load()
	defer l.cancel()
	var delays latency.Histogram
	pacing, cancel := context.WithTimeout(ctx, t.duration)
	defer cancel()
	elapsed, period := t.stopwatch(setting, m.label(), m.pids), time.Second*writers*size/time.Duration(t.writesPerSecond)
	for w := range int64(writers) {
		l.running.Go(func() {
			l.keepPace(pacing, time.Now().Add(period*time.Duration(w)/writers), period, size, func(n int) error { return source.bump(ctx, keysOf(w, n, hotShare, t.data.rows)) })
		})
	}
	for err == nil && retry.Sleep(pacing, time.Millisecond) == nil {
		sent := time.Now()
		_, err = t.app.Exec(ctx, "SELECT * FROM lines WHERE id = $1", rand.N(t.data.rows)*largeFamily)
		delays.Record(time.Since(sent))
	}
	l.running.Wait()
	res := elapsed(l.written.Load() - before)
	res.Delay = delayOf(&delays)
	t.report(res)
	return err
}
