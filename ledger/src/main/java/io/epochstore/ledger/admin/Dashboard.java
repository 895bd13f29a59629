package io.epochstore.ledger.admin;

import io.epochstore.http.AccessPolicy;
import io.epochstore.http.ResourceHandler;
import io.epochstore.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** The dashboard's static files. They need no token, since the page reads everything from the admin API. */
public final class Dashboard {
    private static final List<String> FILE_NAMES = List.of(
            "actions.js",
            "api.js",
            "controls.js",
            "diagnostics.js",
            "dialog.js",
            "dom.js",
            "format.js",
            "history.js",
            "icon.svg",
            "labels.js",
            "main.js",
            "namespace-actions.js",
            "namespace-preview.js",
            "namespaces.js",
            "nodes.js",
            "operations.js",
            "overview.js",
            "page.css",
            "panels.css",
            "plots.js",
            "statuses.js");

    private Dashboard() {}

    public static void addRoutes(Router router) {
        addRoute(router, "/", "index.html");
        FILE_NAMES.forEach(fileName -> addRoute(router, "/dashboard/" + fileName, fileName));
    }

    private static void addRoute(Router router, String path, String fileName) {
        router.addRoute(
                HttpMethod.GET,
                path,
                AccessPolicy.PUBLIC,
                new ResourceHandler(Dashboard.class, "dashboard/" + fileName));
    }
}
