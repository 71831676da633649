package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/base/transport"
)

// ReservedFile is in a node's directory, and lists the addresses at which browsers and curl send its cluster's token
// in clear. Each node keeps all of them bound, so that no other user can listen at that of a node which is down.
const ReservedFile = "reserved"

// reserve returns the sockets that do so.
func (p Process) reserve(network *transport.Network) (sockets []*os.File, _ error) {
	if p.Dir == "" || network.Token() == "" {
		return nil, nil
	}
	path := filepath.Join(p.Dir, ReservedFile)
	listed, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	network.Reserved = strings.Fields(string(listed))
	for _, text := range network.Reserved {
		address, err := netip.ParseAddrPort(text)
		if err != nil || !address.Addr().Is4() {
			return sockets, fmt.Errorf("%s has %q, which is no IPv4 address with a port", path, text)
		}
		// An address that is taken must stop only the node that serves there.
		if socket, err := ports.Reserve(address); err != nil {
			slog.Warn("other users are not kept off a port of the cluster", "address", text, "error", err)
		} else {
			sockets = append(sockets, socket)
		}
	}
	return sockets, err
}
