package io.epochstore.cli.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.epochstore.cli.common.Formats;
import io.epochstore.common.Json;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Logs to stderr, one event a line. Until {@link #configureServer} is called, only warnings and errors are logged. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

    enum Format {
        TEXT,
        JSON
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        configureContext(context, Format.TEXT, Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Applies {@code level} to Epochstore's own loggers. Libraries stay at WARN unless it is TRACE. */
    static void configureServer(Format format, org.slf4j.event.Level level) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        Level ownLevel = Level.convertAnSLF4JLevel(level);
        context.reset();
        configureContext(context, format, level == org.slf4j.event.Level.TRACE ? Level.INFO : Level.WARN);
        context.getLogger("io.epochstore").setLevel(ownLevel);
    }

    private static void configureContext(LoggerContext context, Format format, Level rootLevel) {
        LayoutBase<ILoggingEvent> layout = new LayoutBase<>() {
            @Override
            public String doLayout(ILoggingEvent event) {
                return (format == Format.JSON ? formatJson(event) : formatText(event)) + "\n";
            }
        };
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setLayout(layout);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(rootLevel);
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
        // On a machine with only loopback, every command would warn that Netty's channel IDs get a random prefix.
        context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    }

    /** The lines of a stack trace are indented, so that none passes for an event. */
    private static String formatText(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        String line = "%s %-5s [%s] %s: %s"
                .formatted(
                        TIME_FORMAT.format(event.getInstant()),
                        event.getLevel(),
                        event.getThreadName(),
                        loggerName.substring(loggerName.lastIndexOf('.') + 1),
                        event.getFormattedMessage());
        String stackTrace =
                ThrowableProxyUtil.asString(event.getThrowableProxy()).replace("\t", "  ");
        return (Formats.escapeText(line) + "\n"
                        + Formats.escapeLines(stackTrace).indent(4))
                .stripTrailing();
    }

    private static String formatJson(ILoggingEvent event) {
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("time", TIME_FORMAT.format(event.getInstant()))
                .put("level", event.getLevel().toString())
                .put("thread", event.getThreadName())
                .put("logger", event.getLoggerName())
                .put("message", event.getFormattedMessage());
        if (event.getThrowableProxy() != null) {
            document.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return document.toString();
    }
}
