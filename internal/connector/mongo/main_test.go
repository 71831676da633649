package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

func TestMain(m *testing.M) { budget.Run(m) }
