package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// startEtcd starts three members, and returns their processes and their URLs.
func startEtcd(t *testing.T) (members []*exec.Cmd, urls []string) {
	prereq.Programs(t, "etcd")
	run, err := ports.Find(t.Context(), 6)
	check(t, err)
	t.Cleanup(run.Release)
	url := func(i int) string { return "http://" + ports.Address(run.Base+i) }
	dir := t.TempDir()
	evidence.Keep(t, "etcd", dir, "*.log")
	for i := range 3 {
		member := exec.CommandContext(t.Context(), "etcd", "--name", fmt.Sprint(i), "--data-dir", filepath.Join(dir, fmt.Sprint(i)),
			"--listen-client-urls", url(i), "--advertise-client-urls", url(i), "--listen-peer-urls", url(3+i), "--initial-advertise-peer-urls", url(3+i),
			"--initial-cluster", fmt.Sprintf("0=%s,1=%s,2=%s", url(3), url(4), url(5)))
		log, err := os.Create(filepath.Join(dir, fmt.Sprint(i, ".log")))
		check(t, err)
		member.Stdout, member.Stderr = log, log
		check(t, errors.Join(member.Start(), log.Close()))
		t.Cleanup(func() { _ = member.Wait() }) // The test's context has killed it.
		members, urls = append(members, member), append(urls, url(i))
	}
	return members, urls
}

func TestAMemberOfAnExternalEtcdThatHangsFailsNoCommand(t *testing.T) {
	t.Parallel()
	members, urls := startEtcd(t)
	cluster := clitest.Up(t)
	check(t, cluster.Down())
	for _, n := range cluster.Role(node.Control) {
		for _, flag := range []string{"--peer-listen", "--peers"} {
			at := slices.Index(n.Argv, flag)
			n.Argv = slices.Delete(n.Argv, at, at+2)
		}
		n.Argv = append(n.Argv, "--etcd", strings.Join(urls, ","))
	}
	for _, n := range cluster.Nodes {
		check(t, n.Start())
	}
	clitest.Eventually(t, "a control node to lead", func() bool { _, code := cluster.Run("status"); return code == 0 })
	migrateAccounts(t, cluster)

	// Each hangs in turn, so both the one in use and etcd's leader do.
	for i, command := range []string{"cutover", "rollback", "cutover"} {
		check(t, members[i].Process.Signal(syscall.SIGSTOP))
		cluster.Ready()
		for began := time.Now(); time.Since(began) < 2*time.Second; {
			cluster.Must("status")
		}
		cluster.Ready()
		cluster.Must(command)
		check(t, members[i].Process.Signal(syscall.SIGCONT))
	}
}
