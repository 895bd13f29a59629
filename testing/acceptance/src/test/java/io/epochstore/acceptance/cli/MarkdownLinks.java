package io.epochstore.acceptance.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the relative links between Markdown files, with GitHub's anchors for headings. */
final class MarkdownLinks {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.+)$", Pattern.MULTILINE);

    private MarkdownLinks() {}

    /** Returns each link below {@code directory} whose file or heading does not exist. */
    static List<String> listDeadLinks(Path directory) throws IOException {
        List<String> deadLinks = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                for (MatchResult link :
                        RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
                    Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                    if (!Files.exists(target) || (link.group(2) != null && !hasAnchor(target, link.group(2)))) {
                        deadLinks.add(
                                directory.relativize(page) + ": " + link.group().substring(1));
                    }
                }
            }
        }
        return deadLinks;
    }

    private static boolean hasAnchor(Path page, String anchor) throws IOException {
        return HEADING.matcher(Files.readString(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\p{L}\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }
}
