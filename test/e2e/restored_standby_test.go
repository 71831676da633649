package e2e

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func awaitBalance(t *testing.T, app *client.Client, side string, want int64) {
	t.Helper()
	clitest.Eventually(t, "the "+side+" to serve the balance", func() bool {
		result, err := app.Do(t.Context(), client.Get("accounts", 1))
		return err == nil && result.Side == side && result.Rows[0].Int("balance") == want
	})
}

func TestRecopyMendsAStandbyRowStoreThatHasLostItsDisks(t *testing.T) {
	cluster := startAccounts(t, "--control-nodes", "1")
	cluster.Must("cutover")
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	must(app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 77}, 1)))(t)
	cluster.Ready()
	source := append(cluster.Role(node.SourcePrimary), cluster.Role(node.SourceStorage)...)
	for _, n := range source {
		check(t, n.Wipe())
	}
	for _, n := range source {
		check(t, n.Start())
	}
	clitest.Eventually(t, "a halt", func() bool { return cluster.Status().Phase == api.Halted })
	clitest.Eventually(t, "recopy to be accepted", func() bool { _, code := cluster.Run("recopy"); return code == 0 })
	cluster.Ready()
	cluster.Must("rollback")
	awaitBalance(t, app, "source", 77)
}

func TestAShardThatIsRestoredIntoAFinishedMigrationServesOnceItsLossIsAccepted(t *testing.T) {
	cluster := startAccounts(t, "--control-nodes", "1", "--target-shards", "1")
	shard, backup := cluster.Role(node.Target)[0], t.TempDir()+"/data"
	check(t, shard.Stop())
	check(t, os.CopyFS(backup, os.DirFS(node.DataDir(shard.Dir))))
	check(t, shard.Start())
	clitest.Eventually(t, "a cutover", func() bool { _, code := cluster.Run("cutover"); return code == 0 })
	app := must(client.Dial(t.Context(), client.Config{Gateways: cluster.Gateways}))(t)
	defer app.Close()
	must(app.Do(t.Context(), client.Put("accounts", client.Values{"balance": 77}, 1)))(t)
	cluster.Must("finish")
	check(t, shard.Wipe())
	check(t, os.Rename(backup, node.DataDir(shard.Dir)))
	check(t, shard.Start())
	clitest.Eventually(t, "the loss to show", func() bool {
		_, _ = app.Do(t.Context(), client.Get("accounts", 1)) // A gateway finds it.
		return len(cluster.Status().Lost) > 0
	})
	cluster.Must("accept-loss")
	awaitBalance(t, app, "target", 1)
}
