package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
)

// Such a shard fences only the collections that it knows, and a gateway whose side is down tries the other.
func TestStandbyShardFromBeforeATableJoinedIsNotTakenForLive(t *testing.T) {
	r := startFilled(t, 0, "", "--source-nodes", "1", "--target-shards", "1", "--workers", "1", "--gateways", "1")
	r.Ready()
	shard, storage := r.Role(node.Target)[0], r.Role(node.SourceStorage)[0]
	disk, backup := node.DataDir(shard.Dir), filepath.Join(t.TempDir(), "backup")
	check(t, shard.Stop(), os.CopyFS(backup, os.DirFS(disk)), shard.Start())
	check(t, r.app.CreateTable(t.Context(), client.Table{Name: "joined", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	r.do(client.Put("joined", nil, 1))
	r.Must("engine", "replicas", "--url", r.Target, "--wait", "1m")
	r.Barrier()
	r.Ready()
	r.Must("pause")
	check(t, shard.Stop(), storage.Stop(), os.RemoveAll(disk), os.Rename(backup, disk), shard.Start())
	r.Must("engine", "replicas", "--url", r.Target, "--wait", "1m")
	for _, op := range []client.Op{client.Get("joined", 1), client.Insert("joined", nil, 2)} {
		if result, err := r.app.Do(t.Context(), op); err == nil {
			t.Errorf("with the source down, the %s answered", result.Side)
		}
	}
	check(t, storage.Start())
	r.Must("resume")
	r.Barrier()
	r.Ready()
	r.Must("verify", "--full")
}
