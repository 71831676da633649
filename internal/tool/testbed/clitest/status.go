package clitest

import "strings"

// AwaitStatus waits until `status` prints some words.
func (c *Cluster) AwaitStatus(words string) {
	c.t.Helper()
	Eventually(c.t, "status to say: "+words, func() bool { return strings.Contains(c.Must("status"), words) })
}
