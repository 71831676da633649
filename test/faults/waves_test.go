package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/test/faults/site"
)

func TestTargetIsStillGuardedForAnEarlierWave(t *testing.T) {
	t.Parallel()
	for name, lostFirst := range map[string]bool{"lost in the next wave": false, "lost before it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, 1)
			s.Must("cutover")
			s.Must("finish")
			s.createTable("coupons")
			nodes := s.liveNodes(node.Target)
			old := s.backUpAndWrite(nodes)
			time.Sleep(marksSaved)
			if lostFirst {
				s.all(nodes, (*local.Node).Kill, site.Restore, (*local.Node).Start)
				s.refusesAll()
			}
			s.Start(fmt.Sprintf("name: second\nsource: {url: %q}\ntarget: {url: %q}\ntables: [coupons]\n", s.Source, s.Target))
			if !lostFirst {
				s.Ready()
				s.all(nodes, (*local.Node).Kill, site.Restore, (*local.Node).Start)
			}
			clitest.Eventually(t, "the halt", func() bool {
				if silent := s.read(); silent != accounts {
					t.Fatalf("%d accounts were read from a side that has lost data", accounts-silent)
				}
				return strings.Contains(strings.Join(s.Status().Blockers, "\n"), "an earlier migration's tables, has lost data")
			})
			s.refusesAll()
			s.Must("recopy")
			s.servesAgain(old)
			s.Ready()
			s.Must("cutover")
			s.write()
		})
	}
}
