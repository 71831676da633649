package clitest

import (
	"os"
	"strings"
)

// Logs returns what all the nodes have logged so far.
func (c *Cluster) Logs() string {
	c.t.Helper()
	var all strings.Builder
	for _, n := range c.Nodes {
		log, err := os.ReadFile(n.LogFile())
		if err != nil {
			c.t.Fatal(err)
		}
		all.Write(log)
	}
	return all.String()
}
