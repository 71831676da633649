package e2e

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestGatewayStaysWithinItsMemory(t *testing.T) {
	budget.Admit(t, 4)
	c := clitest.Up(t)
	app := must(client.Dial(t.Context(), client.Config{Gateways: c.Gateways}))(t)
	defer app.Close()
	check(t, app.CreateTable(t.Context(), client.Table{
		Name: "notes", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "note", Type: "text"}},
	}))
	c.StrainGateway("notes")
	c.Start(fmt.Sprintf("name: notes\nsource: {url: %q}\ntarget: {url: %q}\n", c.Source, c.Target))
	c.Ready()
	c.Must("cutover")
	c.StrainGateway("notes")
}
