package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestReplicaIsRebuiltWhicheverOfItsFilesIsDamaged(t *testing.T) {
	flip := func(at int) func(string) error {
		return func(path string) error {
			content := must(os.ReadFile(path))(t)
			content[at] ^= 8
			return os.WriteFile(path, content, 0o600)
		}
	}
	cluster := startAccounts(t, "--replicas", "3", "--source-nodes", "1", "--target-shards", "1", "--control-nodes", "1")
	urls := map[node.Role]string{node.SourcePrimary: cluster.Source, node.Target: cluster.Target}
	awaitReplicas := func(role node.Role) {
		clitest.Eventually(t, "every replica to catch up", func() bool { // The command does not wait for a group's first leader.
			_, code := cluster.Run("engine", "replicas", "--url", urls[role], "--wait", "10s")
			return code == 0
		})
	}
	const inVersion, inBody = 6, 12
	for _, c := range []struct {
		role node.Role
		file string
		harm func(string) error
	}{
		{node.Target, "log/vote", flip(inBody)},
		{node.Target, "log/vote", flip(inVersion)},
		{node.Target, "data/marker.format-version.*", os.Remove},
		{node.Target, "data/MANIFEST-*", os.Remove},
		{node.SourcePrimary, "log/segments/*.seg", flip(inBody)},
		{node.SourcePrimary, "log/vote", flip(inBody)},
		{node.SourcePrimary, "state", flip(inBody)},
	} {
		t.Log(c.role, c.file)
		victim := cluster.Role(c.role)[1]
		var paths []string
		clitest.Eventually(t, c.file, func() bool {
			paths = must(filepath.Glob(filepath.Join(node.DataDir(victim.Dir), c.file)))(t)
			return len(paths) > 0
		})
		awaitReplicas(c.role)
		check(t, victim.Stop(), c.harm(paths[len(paths)-1]), victim.Start())
		awaitReplicas(c.role)
	}
	for _, role := range []node.Role{node.Target, node.SourceStorage} {
		victim := cluster.Role(role)[1]
		check(t, victim.Stop(), os.WriteFile(filepath.Join(node.DataDir(victim.Dir), "losses"), []byte(`{"version":1,"unmen`), 0o600), victim.Start())
	}
	awaitReplicas(node.Target)
	clitest.Eventually(t, "the storage node to report its ranges", func() bool {
		return slices.ContainsFunc(cluster.Status().Damage, func(f plan.Finding) bool { return f.Side == side.Source && f.Node == 1 })
	})
	primaries := cluster.Role(node.SourcePrimary)
	for _, n := range primaries {
		check(t, n.Pause())
	}
	for _, n := range primaries {
		check(t, n.Kill())
	}
	check(t, flip(inBody)(filepath.Join(node.DataDir(primaries[0].Dir), "log", "vote")))
	for _, n := range primaries {
		check(t, n.Start())
	}
	awaitReplicas(node.SourcePrimary)
	cluster.Ready()
}
