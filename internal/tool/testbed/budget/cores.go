package budget

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
)

// Cores are the numbers of some cores. None stands for all that this process may use.
type Cores []int

// allowed is read before any thread is bound.
var allowed = threadCores()

// Confine moves this process, and each that it starts from now on, to a list of cores such as 0-3. It is for a benchmark, which runs alone.
// Setting the process's affinity is not enough, since Start would undo that.
func Confine(list string) error {
	if output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", list, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	allowed = threadCores()
	return nil
}

// Start starts a command that runs on these cores alone, as do its children, and so sizes its threads for them.
func (c Cores) Start(command *exec.Cmd) error {
	defer c.bind()()
	return command.Start()
}

// Run is Start, and waits for the command.
func (c Cores) Run(command *exec.Cmd) error {
	if err := c.Start(command); err != nil {
		return err
	}
	return command.Wait()
}

// bind keeps the calling goroutine on these cores, and so every process that it starts. It does not extend to
// other goroutines. The same goroutine must call unbind.
func (c Cores) bind() (unbind func()) {
	if len(c) == 0 {
		c = allowed
	}
	runtime.LockOSThread()
	before := threadCores()
	setThreadCores(c)
	return func() {
		setThreadCores(before)
		runtime.UnlockOSThread()
	}
}
