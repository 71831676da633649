package ports

import (
	"errors"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Reserve keeps the machine's other users off an IPv4 address until the file is closed, while nothing listens there too.
// A call to it is then refused, as if it were free. This user can still listen there, with Share.
func Reserve(address netip.AddrPort) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// SO_REUSEADDR gets past the connections of an earlier run that have yet to time out. If it stayed, anyone could listen.
	if err := errors.Join(setOption(fd, unix.SO_REUSEPORT, 1), setOption(fd, unix.SO_REUSEADDR, 1),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}), setOption(fd, unix.SO_REUSEADDR, 0)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), address.String()), nil
}

// Share is the Control of a listener on a reserved address.
func Share(_, _ string, conn syscall.RawConn) (err error) {
	failure := conn.Control(func(fd uintptr) { err = setOption(int(fd), unix.SO_REUSEPORT, 1) })
	return errors.Join(failure, err)
}

func setOption(fd, option, value int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, value)
}
