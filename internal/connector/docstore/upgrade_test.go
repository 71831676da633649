package docstore

import (
	"archive/zip"
	"bytes"
	"slices"
	"testing"
)

// The archive is a shard of v0.1.0 that was killed in a copy of 160 rows. The
// first 40 are in Pebble's files. The next 40, and three deletes, are only in the log.
func TestShardOfTheFirstReleaseOpensWholeAndFinishesItsCopy(t *testing.T) {
	spec, deleted := ledger(160, 200), []int64{1, 41, 121}
	f := start(t, 1, 1, spec.Shape())
	files, err := zip.OpenReader("testdata/shard-v0.1.0.zip")
	f.must(err)
	defer files.Close()
	f.cluster.Replace(0, 0, files)
	check := func(loaded int64) {
		t.Helper()
		f.cluster.Restart(0, 0)
		f.settled()
		var stored int64
		for i := range spec.Rows {
			var want []byte
			if i < loaded && !slices.Contains(deleted, i) {
				want, stored = spec.AppendRow(nil, i), stored+1
			}
			if got := f.row(spec.AppendKey(nil, i)); !bytes.Equal(got, want) {
				t.Fatalf("with %d rows loaded, row %d is %x, not %x", loaded, i, got, want)
			}
		}
		sizes, err := f.Sizes(f.ctx)
		f.must(err)
		if damaged, _ := f.scrub(0); damaged != nil || sizes[0].Rows != stored {
			t.Errorf("the shard counts %d of %d rows, with damage %v", sizes[0].Rows, stored, damaged)
		}
	}
	check(80)
	f.load(spec)
	check(160)
}
