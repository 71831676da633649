package postgres_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

// BenchmarkRanges copies by key and by page, in turn, under 20,000 updates a second, 30% of them on 10 keys.
// A row is lost if no chunk has it and the log has it only in part.
func BenchmarkRanges(b *testing.B) {
	for _, shape := range []struct{ rows, memoBytes int }{{1_000_000, 240}, {30_000, 15_000}} {
		f := prepared(b, benchDatabase(b), entries+fmt.Sprintf(`ALTER TABLE entry ALTER memo SET STORAGE EXTERNAL;
			INSERT INTO entry SELECT g, 0, 12.34, now(), gen_random_uuid(), repeat('m', %d) FROM generate_series(1, %d) g ORDER BY random()`, shape.memoBytes, shape.rows))
		write := fmt.Sprintf(`DO $$DECLARE k int8; began timestamptz := clock_timestamp(); BEGIN FOR i IN 1..20000 * 4 LOOP
			IF i %% 100 = 0 THEN PERFORM pg_sleep_until(began + i * interval '50 us'); END IF;
			k := 1 + floor(random() * CASE WHEN i %% 10 < 3 THEN 10 ELSE %d END); UPDATE entry SET account = i WHERE id = k; COMMIT; END LOOP; END$$`, shape.rows)
		f.exec(write)
		for round := range 6 {
			f.exec("VACUUM")
			scan := []func(context.Context, side.ScanRequest) (side.Chunk, error){f.side.Scan, f.side.ScanByPage}[round%2]
			start, written := f.head(), make(chan error)
			go func() { written <- f.run(f.ctx, pgtest.App, write) }()
			seen, began := make(map[string]bool, shape.rows), time.Now()
			var chunks []side.Chunk
			for request := (side.ScanRequest{Table: f.table("entry"), MaxBytes: 4 << 20}); len(chunks) == 0 || !chunks[len(chunks)-1].Last; {
				chunk, err := scan(f.ctx, request)
				f.ok(err)
				chunks, request.Range = append(chunks, chunk), chunk.Rest
			}
			took := time.Since(began)
			for _, chunk := range chunks {
				for _, entry := range chunk.Entries {
					seen[string(entry.Key)] = true
				}
			}
			f.ok(<-written)
			missed := shape.rows - len(seen)
			for _, change := range f.changes(start) {
				if !change.Row.Partial() {
					seen[string(change.Key)] = true
				}
			}
			fmt.Printf("%d B by %s: %.0f rows/s, %d rows in no chunk, %d lost\n",
				shape.memoBytes, []string{"key", "page"}[round%2], float64(shape.rows)/took.Seconds(), missed, shape.rows-len(seen))
		}
	}
}
