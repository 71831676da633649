// Package clitest drives the real binary from tests, as an operator would.
package clitest

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
)

// Binary is the path of the program, once Main has built it.
var Binary string

// Token is the token of every cluster that Up makes. Main puts it in the
// environment, where commands and the Go client find it.
var Token = rand.Text()

// Network returns a Network with Token, which is closed when the test ends.
func Network(t testing.TB) *transport.Network {
	network := transport.WithToken(Token)
	t.Cleanup(network.Close)
	return network
}

// Main is the whole of a TestMain: it builds the program and runs the tests.
func Main(m *testing.M) {
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	dir, err := os.MkdirTemp("", "tidemark-bin")
	if err != nil {
		fmt.Println(err)
		return 1
	}
	defer os.RemoveAll(dir)
	if err := os.Setenv(transport.TokenVariable, Token); err != nil {
		fmt.Println(err)
		return 1
	}
	Binary = filepath.Join(dir, "tidemark")
	if output, err := exec.Command("go", "build", "-o", Binary, "github.com/tidemark/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
		fmt.Printf("build: %v\n%s", err, output)
		return 1
	}
	return budget.Run(m)
}

// cores is what a cluster of the usual shape needs under a test's traffic.
const cores = 3

// Cluster is a local cluster that lasts as long as its test.
type Cluster struct {
	*local.Cluster
	Dir string
	// earlier says that the nodes run an earlier program, which takes the token only in clear.
	earlier bool
	cores   budget.Cores
	t       testing.TB
}

// Up runs `up` with these flags. If the test fails, the status is logged and the nodes' logs are kept.
func Up(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Cluster: &local.Cluster{}, cores: budget.Admit(t, cores), Dir: t.TempDir(), t: t}
	if err := os.WriteFile(filepath.Join(c.Dir, local.TokenFile), []byte(Token), 0o600); err != nil {
		t.Fatal(err)
	}
	evidence.Keep(t, "nodes", c.Dir, "*/node.log")
	c.Must(append([]string{"up", "--dir", c.Dir, "--detach"}, flags...)...)
	t.Cleanup(func() {
		if t.Failed() {
			status, _ := c.Run("status")
			t.Logf("status:\n%s", status)
		}
		c.killNodes()
		c.Must("down", "--dir", c.Dir)
	})
	var err error
	if c.Cluster, err = local.Open(c.Dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.HoldPorts(t.Context()).Release)
	return c
}

// killNodes saves the seconds of a gentle stop. It leaves to `down` the nodes that a test has added.
func (c *Cluster) killNodes() {
	retry.Within(time.Minute, func() (gone bool) {
		gone = true
		for _, n := range c.Nodes {
			if pid, _ := node.Holder(n.Dir); pid > 0 {
				_ = syscall.Kill(pid, syscall.SIGKILL) // It may have just ended.
				gone = false
			}
		}
		return gone
	})
}

func (c *Cluster) run(args []string) (stdout, stderr string, code int) {
	amp.Dawdle(c, 0.1)
	var out, errOut bytes.Buffer
	command := exec.Command(Binary, args...)
	command.Env = append(os.Environ(), "TIDEMARK_CONTROL="+strings.Join(c.Control, ","))
	if c.earlier {
		command.Env = append(command.Env, transport.ClearVariable+"=1")
	}
	command.Stdout, command.Stderr = &out, &errOut
	err := c.cores.Run(command)
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		return "", err.Error(), -1
	}
	return out.String(), errOut.String(), command.ProcessState.ExitCode()
}

// Run runs a command against the cluster, and returns all that it printed and its exit code.
func (c *Cluster) Run(args ...string) (output string, code int) {
	stdout, stderr, code := c.run(args)
	return stdout + stderr, code
}

// Must runs a command that has to succeed. To start and check it adds the acceptance of what the application takes over.
func (c *Cluster) Must(args ...string) string {
	c.t.Helper()
	output, code := c.Run(c.takingOver(args)...)
	if code != 0 {
		c.t.Fatalf("tidemark %s: exit %d\n%s", strings.Join(args, " "), code, output)
	}
	return output
}

// Refused runs a command that has to exit 1 and mention why.
func (c *Cluster) Refused(why string, args ...string) {
	c.t.Helper()
	if output, code := c.Run(args...); code != 1 || !strings.Contains(output, why) {
		c.t.Fatalf("tidemark %s: want exit 1 and %q, got exit %d\n%s", strings.Join(args, " "), why, code, output)
	}
}

// JSON runs a command with --json, reads what it prints into v, and returns its exit code.
func (c *Cluster) JSON(v any, args ...string) int {
	c.t.Helper()
	stdout, stderr, code := c.run(append([]string{"--json"}, args...))
	if err := json.Unmarshal([]byte(stdout), v); err != nil {
		c.t.Fatalf("tidemark %s: %v\n%s%s", strings.Join(args, " "), err, stdout, stderr)
	}
	return code
}

// Status returns the migration's status.
func (c *Cluster) Status() (status api.Status) {
	c.t.Helper()
	if code := c.JSON(&status, "status"); code != 0 {
		c.t.Fatalf("tidemark status: exit %d", code)
	}
	return status
}

// Start starts the migration that a file with this text describes.
func (c *Cluster) Start(text string) {
	c.t.Helper()
	c.Must("start", "-f", c.File(text))
}

// File writes a migration file and returns its path.
func (c *Cluster) File(text string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "migration.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		c.t.Fatal(err)
	}
	return path
}

// Ready waits until a switch would be accepted.
func (c *Cluster) Ready() {
	c.t.Helper()
	c.Must("wait", "--for", "ready", "--timeout", "3m")
}

// Eventually waits, for a minute at most, until something has happened.
func Eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}
