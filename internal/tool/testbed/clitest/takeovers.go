package clitest

import (
	"os"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// takingOver returns the arguments of a command, with a copy of its migration file that accepts
// all that the application takes over, now and later. A file from init has that already.
// It also accepts the collections and databases that tests keep beside a migration, and their choice of fence.
func (c *Cluster) takingOver(args []string) []string {
	c.t.Helper()
	if len(args) < 3 || args[0] != "start" && args[0] != "check" || args[1] != "-f" {
		return args
	}
	data, err := os.ReadFile(args[2])
	if err != nil {
		c.t.Fatal(err)
	}
	const field = "accept_lost:"
	text, list := string(data), field+" [shared_database, shared_cluster, gateway_fence, "
	for _, duty := range record.Duties {
		list += duty.Kind.Every() + ", "
	}
	if !strings.Contains(text, field) {
		text += "\n" + field + " []\n"
	}
	return slices.Concat(args[:2], []string{c.File(strings.Replace(text, field+" [", list, 1))}, args[3:])
}

// RefusedAnyway is Refused for a file that accepts as much as it would for Must.
func (c *Cluster) RefusedAnyway(why string, args ...string) {
	c.t.Helper()
	c.Refused(why, c.takingOver(args)...)
}
