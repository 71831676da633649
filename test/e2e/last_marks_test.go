package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// After finish, only the gateway has seen the write.
func TestShardThatLacksTheLastWriteBeforeDownIsNotServed(t *testing.T) {
	cluster := startAccounts(t, "--replicas", "1", "--source-nodes", "1", "--target-shards", "1", "--control-nodes", "1", "--gateways", "1")
	cluster.Must("cutover")
	cluster.Ready()
	cluster.Must("finish")
	shard, backup := cluster.Role(node.Target)[0], filepath.Join(t.TempDir(), "disk")
	check(t, shard.Stop(), os.CopyFS(backup, os.DirFS(node.DataDir(shard.Dir))), shard.Start())
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	clitest.Eventually(t, "a write", func() bool {
		_, err := app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 77}, 1))
		return err == nil
	})
	check(t, cluster.Down(), shard.Wipe(), os.CopyFS(node.DataDir(shard.Dir), os.DirFS(backup)))
	for _, n := range cluster.Nodes {
		check(t, n.Start())
	}
	clitest.Eventually(t, "the shard to be refused", func() bool {
		result, err := app.Do(t.Context(), client.Get("accounts", 1))
		if err == nil {
			t.Fatalf("the account is served with %d, and was acknowledged with 77", result.Rows[0].Int("balance"))
		}
		return strings.Contains(err.Error(), "has come back without commit")
	})
}
