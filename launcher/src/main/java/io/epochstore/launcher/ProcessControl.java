package io.epochstore.launcher;

import io.epochstore.common.Polling;
import io.epochstore.common.ToolException;
import io.epochstore.common.WaitTimeoutException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Starts and signals the operating system's processes for the entries of a manifest. Linux only. */
final class ProcessControl {
    private static final String MAIN_CLASS = "io.epochstore.cli.Main";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_LINE_COUNT = 10;

    private final Path directory;

    ProcessControl(Path directory) {
        this.directory = directory;
    }

    Path getLogFile(ProcessEntry entry) {
        return directory.resolve("logs").resolve(entry.processName() + ".log");
    }

    /** Starts the process. Unless it is attached, it has its own session, and so outlives this one's terminal. */
    Process startProcess(ProcessEntry entry, ProcessOptions options, List<String> arguments) {
        for (int port : entry.listPorts()) {
            if (!PortAllocator.isFree(port)) {
                throw new ToolException("cannot start %s: another process uses port %d".formatted(entry.name(), port));
            }
        }
        List<String> command = new ArrayList<>(options.isAttached() ? List.of() : List.of("setsid"));
        if (options.cpuList() != null) {
            command.addAll(List.of("taskset", "-c", options.cpuList()));
        }
        if (options.firstGroupId() != null) {
            command.addAll(List.of("setpriv", "--keep-groups", "--regid", String.valueOf(getGroupId(entry, options))));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(formatMarker(entry));
        command.addAll(listJvmOptions(entry, options));
        command.add(MAIN_CLASS);
        command.addAll(arguments);
        Path logFile = getLogFile(entry);
        var builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", getAbsoluteClassPath());
        for (String line : readConfigLines("server.env")) {
            String[] nameAndValue = line.split("=", 2);
            builder.environment().putIfAbsent(nameAndValue[0], nameAndValue[1]);
        }
        try {
            Files.createDirectories(directory.resolve("logs"));
            return builder.start();
        } catch (IOException e) {
            throw new ToolException("cannot start " + entry.name(), e);
        }
    }

    /** Waits until the process accepts connections on its HTTP port, which it opens last. */
    void waitUntilListening(ProcessEntry entry, Duration timeout) {
        Polling.waitUntil(entry.name() + " to listen", timeout, () -> {
            checkRunning(entry);
            try (var _ = new Socket(
                    InetAddress.getLoopbackAddress(), entry.listPorts().getFirst())) {
                return true;
            } catch (IOException e) {
                return false;
            }
        });
    }

    static int getGroupId(ProcessEntry entry, ProcessOptions options) {
        return Objects.requireNonNull(options.firstGroupId())
                + entry.toEndpoint().port();
    }

    /** Returns the running process of {@code entry}. A process that has only reused its PID is never returned. */
    Optional<ProcessHandle> findProcess(ProcessEntry entry) {
        return ProcessHandle.of(entry.pid()).filter(handle -> {
            String lastCommandLine = "";
            while (true) {
                String commandLine = readProcFile(handle, "cmdline");
                if (commandLine.contains("\0" + formatMarker(entry) + "\0")) {
                    return true;
                }
                // A read that overlaps the exec of setsid, taskset or setpriv is empty or truncated.
                boolean isStable = !commandLine.isEmpty() && commandLine.equals(lastCommandLine);
                if (isStable || !isOwnChild(handle) || hasExited(handle)) {
                    return false;
                }
                lastCommandLine = commandLine;
                Polling.sleep(Duration.ofMillis(1));
            }
        });
    }

    /**
     * Sends a signal such as {@code STOP}, or throws {@link ToolException} if the process is not running. {@code STOP} wakes one
     * thread, and the others keep serving requests until that one has got a CPU, so this waits for them.
     */
    void sendSignal(ProcessEntry entry, String signal) {
        ProcessHandle handle =
                findProcess(entry).orElseThrow(() -> new ToolException(entry.name() + " is not running"));
        SystemCommands.runCommand(List.of("sh", "-c", "kill -s %s %d".formatted(signal, handle.pid())));
        if (signal.equals("STOP")) {
            Polling.waitUntil("all threads of " + entry.name() + " to stop", EXIT_TIMEOUT, () -> isStopped(handle));
        }
    }

    /** Once one thread has stopped, another in an uninterruptible system call (state D) stops when that returns. */
    private static boolean isStopped(ProcessHandle handle) {
        String[] threadIds = new File("/proc/" + handle.pid() + "/task").list();
        String states = Arrays.stream(threadIds == null ? new String[0] : threadIds)
                .map(threadId -> readProcFile(handle, "task/" + threadId + "/stat"))
                .filter(stat -> !stat.isEmpty())
                .map(stat -> String.valueOf(stat.charAt(stat.lastIndexOf(')') + 2)))
                .filter(state -> !state.matches("[ZX]"))
                .collect(Collectors.joining());
        return states.matches("[TtD]*") && !states.matches("D+");
    }

    /** Sends SIGKILL to those of {@code entries} that run, and waits until they have released their files and ports. */
    void killProcesses(List<? extends ProcessEntry> entries) {
        List<ProcessHandle> handles = listRunning(entries);
        handles.forEach(ProcessHandle::destroyForcibly);
        waitForExit(handles, EXIT_TIMEOUT);
    }

    /** Sends SIGTERM, and SIGKILL to the processes that still run after {@code gracePeriod}. */
    void stopProcesses(List<? extends ProcessEntry> entries, Duration gracePeriod) {
        List<ProcessHandle> handles = listRunning(entries);
        for (ProcessHandle handle : handles) {
            boolean isPaused = readProcFile(handle, "status").contains("State:\tT");
            handle.destroy();
            if (isPaused) {
                SystemCommands.runCommand(List.of("sh", "-c", "kill -s CONT " + handle.pid()));
            }
        }
        try {
            waitForExit(handles, gracePeriod);
        } catch (WaitTimeoutException e) {
            killProcesses(entries);
        }
    }

    /** Throws {@link ToolException}, with the end of the log, if the process has exited. */
    void checkRunning(ProcessEntry entry) {
        if (findProcess(entry).isEmpty()) {
            throw new ToolException("%s has exited; the end of %s is:%n%s"
                    .formatted(entry.name(), getLogFile(entry), readLogTail(entry)));
        }
    }

    String readLogTail(ProcessEntry entry) {
        try {
            List<String> lines = new String(Files.readAllBytes(getLogFile(entry)), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            return e.toString();
        }
    }

    private List<ProcessHandle> listRunning(List<? extends ProcessEntry> entries) {
        return entries.stream()
                .flatMap(entry -> findProcess(entry).stream())
                .distinct()
                .toList();
    }

    private static void waitForExit(List<ProcessHandle> handles, Duration timeout) {
        Polling.waitUntil(
                "the exit of processes " + handles,
                timeout,
                () -> handles.stream().allMatch(ProcessControl::hasExited));
    }

    /** A zombie counts once its last thread has ended, since a container's init process may never reap it. */
    private static boolean hasExited(ProcessHandle handle) {
        String status = readProcFile(handle, "status");
        return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    private static boolean isOwnChild(ProcessHandle handle) {
        return handle.parent().equals(Optional.of(ProcessHandle.current()));
    }

    /** Returns the content of {@code /proc/PID/fileName}, or an empty string if the process is gone. */
    private static String readProcFile(ProcessHandle handle, String fileName) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc/" + handle.pid(), fileName)), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "";
        }
    }

    private String formatMarker(ProcessEntry entry) {
        return "-Depochstore.process=" + directory.resolve(entry.processName());
    }

    /** Returns the lines of a file in {@code conf/}, without comments and blank lines. */
    private static List<String> readConfigLines(String fileName) {
        try (InputStream stream = Objects.requireNonNull(ProcessControl.class.getResourceAsStream(fileName))) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> listJvmOptions(ProcessEntry entry, ProcessOptions options) {
        List<String> jvmOptions = new ArrayList<>(readConfigLines("server-jvm.options"));
        if (entry instanceof ProcessEntry.Ledger) {
            jvmOptions.addAll(readConfigLines("ledger-jvm.options"));
        }
        String cacheFile = System.getProperty(
                entry instanceof ProcessEntry.Node ? "epochstore.server.cache" : "epochstore.ledger.cache", "");
        if (!cacheFile.isEmpty()) {
            jvmOptions.add("-XX:AOTCache=" + cacheFile);
        }
        if (options.heapSize() != null) {
            jvmOptions.removeIf(option -> option.matches("-Xm[sn].*|.*(AlwaysPreTouch|TransparentHugePages)"));
            jvmOptions.add("-Xmx" + options.heapSize());
        }
        Arrays.stream(System.getenv()
                        .getOrDefault("EPOCHSTORE_JAVA_OPTIONS", "")
                        .split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(jvmOptions::add);
        options.jvmOptions().forEach(option -> jvmOptions.add(option.replace("{name}", entry.processName())));
        return jvmOptions;
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(element -> Path.of(element).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
