//go:build !linux

package ports

import (
	"errors"
	"net/netip"
	"os"
	"syscall"
)

// Reserve needs Linux.
func Reserve(netip.AddrPort) (*os.File, error) { return nil, errors.ErrUnsupported }

// Share has nothing to do.
func Share(string, string, syscall.RawConn) error { return nil }
