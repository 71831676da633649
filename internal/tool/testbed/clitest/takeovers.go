package clitest

import (
	"os"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// takingOver returns the arguments of a command, with a copy of its migration file that accepts
// all that the application takes over, now and later. A file from init has that already.
// It also accepts the collections and databases that tests keep beside a migration, and their choice of fence and of roles.
func (c *Cluster) takingOver(args []string) []string {
	c.t.Helper()
	names := []string{"shared_database", "shared_cluster", "gateway_fence", "ungated_roles"}
	for _, duty := range record.Duties {
		names = append(names, duty.Kind.Every())
	}
	return c.accepting(args, names)
}

// accepting returns the arguments of a start or a check, with a copy of its migration file that accepts some more names.
func (c *Cluster) accepting(args, names []string) []string {
	c.t.Helper()
	at := slices.Index(args, "-f") + 1
	if len(names) == 0 || at < 2 || at == len(args) || args[at-2] != "start" && args[at-2] != "check" {
		return args
	}
	data, err := os.ReadFile(args[at])
	if err != nil {
		c.t.Fatal(err)
	}
	const field, item = "\naccept_lost:", "\n  - "
	text := string(data)
	if names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.Contains(text, name) }); len(names) == 0 {
		return args
	}
	if !strings.Contains(text, field) {
		text += field + " []\n"
	}
	text = strings.Replace(text, field+" [", field+" ["+strings.Join(names, ", ")+", ", 1)
	text = strings.Replace(text, field+"\n", field+item+strings.Join(names, item)+"\n", 1)
	return slices.Concat(args[:at], []string{c.File(text)}, args[at+1:])
}

// RefusedAnyway is Refused for a file that accepts as much as it would for Must.
func (c *Cluster) RefusedAnyway(why string, args ...string) {
	c.t.Helper()
	c.Refused(why, c.takingOver(args)...)
}
