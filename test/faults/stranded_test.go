package main

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/site"
)

func needNamespaces(t *testing.T) {
	if output, err := site.Isolated(t.Context(), "ip", "link", "add", "type", "veth").CombinedOutput(); err != nil {
		prereq.Missing(t, "needs Linux user namespaces, util-linux and iproute2: %v: %s", err, output)
	}
}

// The worker still reaches the control nodes, and its packets to the stores vanish.
func TestWorkerThatIsCutOffFromTheStoresLosesItsFeeds(t *testing.T) {
	if os.Getpid() != 1 {
		needNamespaces(t)
		budget.Admit(t, 3)
		again := site.Isolated(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		again.Env = append(os.Environ(), "GOMAXPROCS=4", "SITE_DIR="+t.TempDir())
		output, err := again.CombinedOutput()
		if t.Logf("%s", output); err != nil {
			t.Fatal(err)
		}
		return
	}
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// The nodes' disks stay mounted until these namespaces end, so the outer test removes it.
	dir := os.Getenv("SITE_DIR")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	s, err := site.Build(clitest.Binary, dir)
	ok(err)
	op := newOperator(s, clitest.Binary, dir)
	ok(op.awaitNodes(ctx))
	ok(load.New(op.loadConfig(options{keys: 1000})).FillRowStore(ctx))
	_, err = op.start(ctx, "")
	ok(err)
	_, err = op.awaitReady(ctx)
	ok(err)

	worker := s.Role(node.Worker)[:1]
	idle := func() bool {
		status, err := api.GetStatus.Do(ctx, s.Caller, api.Nothing{})
		ok(err)
		return slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Name == worker[0].Name && n.Feeds == 0 })
	}
	if idle() {
		t.Fatal("the worker has no feed to lose")
	}
	heal, err := site.Cut(site.Link{From: worker, To: slices.Concat(s.Role(node.SourcePrimary), s.Role(node.SourceStorage), s.Role(node.Target))})
	ok(err)
	began := time.Now()
	clitest.Eventually(t, "its feeds to move", idle)
	t.Logf("its feeds moved after %v", time.Since(began))
	for _, to := range []side.Role{side.Target, side.Source} {
		_, err = op.awaitReady(ctx)
		ok(err)
		_, err = api.Switch.Do(ctx, s.Caller, api.SwitchRequest{To: to})
		ok(err)
	}
	ok(heal())
	clitest.Eventually(t, "it to get feeds again", func() bool { return !idle() })
}
