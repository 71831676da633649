package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

// Each table has more slices than the server plans one by one.
func TestAScanThatGivesWayReadsTheSameRows(t *testing.T) {
	f := parallel(t, `
		CREATE TABLE plain (id int PRIMARY KEY, note varchar(300));
		CREATE TABLE parted (kind text, id int, note text, PRIMARY KEY (kind, id)) PARTITION BY HASH (id);
		CREATE TABLE part0 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE part1 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO plain SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 4096) g;
		INSERT INTO parted SELECT id % 3, id, note FROM plain`)
	whole := map[string]content{"plain": f.scan("plain"), "parted": f.scan("parted")}
	f.ctx = yield.Ask(f.ctx)
	for _, name := range []string{"plain", "parted", "plain"} {
		rows := content{}
		f.scanRange(rows, side.ScanRequest{Table: f.table(name), MaxBytes: 512 << 10})
		f.same(name, rows, whole[name])
	}
	// A connection whose plan is stale fails once, in a way that passes.
	scan := func() (err error) {
		err = side.ErrUnavailable
		for try := 0; try < 3 && errors.Is(err, side.ErrUnavailable); try++ {
			_, err = f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("plain"), Range: side.Range{From: f.put("plain", 1, "").Key}, MaxBytes: 512 << 10})
		}
		return err
	}
	f.exec("ALTER TABLE plain ALTER note TYPE varchar(400)")
	f.ok(scan())
	f.exec("ALTER TABLE plain ALTER note TYPE bytea USING note::bytea")
	f.fails(scan(), catalog.ErrChanged)
}
