// Package e2e tests whole clusters through the binary's commands.
package e2e

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testbed/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }
