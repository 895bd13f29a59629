package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Polling;
import io.epochstore.common.WaitTimeoutException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The Chromium on PATH, headless. Elements are named by CSS selectors, and every step waits for its element. */
final class Browser implements AutoCloseable {
    /** Warns that it has no DevTools bindings for this Chromium, which no test uses. */
    private static final Logger SELENIUM_LOG = Logger.getLogger("org.openqa.selenium");

    private final ChromeDriver driver;

    Browser() {
        SELENIUM_LOG.setLevel(Level.SEVERE);
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1400",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--no-first-run",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox"); // Chromium does not start as root with its sandbox.
        }
        options.setAcceptInsecureCerts(true); // Chromium does not know the test cluster's CA.
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    /** Opens the dashboard at {@code url}, ends any earlier session, and submits the sign-in form. */
    void signIn(URI url, String token, String operator) {
        driver.get(url.resolve("dashboard/icon.svg").toString());
        driver.executeScript("sessionStorage.clear()");
        driver.get(url.toString());
        typeText("#token", token);
        typeText("#operator", operator);
        clickElement("#sign-in button");
    }

    void clickElement(String selector) {
        waitUntil(selector + " to be enabled", () -> {
            var element = driver.findElement(By.cssSelector(selector));
            if (!element.isEnabled()) {
                return false;
            }
            driver.executeScript("arguments[0].scrollIntoView({block: 'center'})", element);
            element.click();
            return true;
        });
    }

    /** Waits for a disabled button, and clicks it as a user could with the browser's developer tools. */
    void forceClick(String selector) {
        String script = """
                const button = document.querySelector(arguments[0]);
                if (button?.disabled !== true) return false;
                button.disabled = false;
                button.click();
                button.disabled = true;
                return true;""";
        waitUntil(selector + " to be disabled", () -> Boolean.TRUE.equals(driver.executeScript(script, selector)));
    }

    void pressEscape() {
        new Actions(driver).sendKeys(Keys.ESCAPE).perform();
    }

    void emulatePhone() {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 375, "height", 1800, "deviceScaleFactor", 1, "mobile", false));
    }

    void typeText(String selector, String text) {
        clickElement(selector);
        driver.findElement(By.cssSelector(selector)).sendKeys(text);
    }

    /** Waits until the visible text of the first match has each of {@code expectedTexts}. */
    void waitForText(String selector, String... expectedTexts) {
        waitUntil(selector + " to contain " + List.of(expectedTexts), () -> {
            String text = driver.findElement(By.cssSelector(selector)).getText();
            return Arrays.stream(expectedTexts).allMatch(text::contains);
        });
    }

    void waitForCount(String selector, int expectedCount) {
        waitUntil(expectedCount + " matches of " + selector, () -> countElements(selector) == expectedCount);
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    Object evaluateExpression(String expression) {
        return Objects.requireNonNull(driver.executeScript("return " + expression));
    }

    /** Returns the script errors and policy violations since the last call. A refused request is neither. */
    List<String> takeConsoleErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    /** Writes {@code target/screenshots/NAME.png}, for a person to look at. */
    void saveScreenshot(String name) {
        try {
            Path directory = Files.createDirectories(Path.of("target", "screenshots"));
            Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        try {
            Polling.waitUntil(description, ClusterFixture.TIMEOUT, () -> {
                assertThat(takeConsoleErrors()).as("script errors").isEmpty();
                try {
                    return condition.getAsBoolean();
                } catch (NoSuchElementException | StaleElementReferenceException | ElementNotInteractableException e) {
                    return false;
                }
            });
        } catch (WaitTimeoutException e) {
            saveScreenshot("timeout");
            throw new AssertionError(
                    "%s%nconsole: %s%npage: %s"
                            .formatted(
                                    e.getMessage(), takeConsoleErrors(), evaluateExpression("document.body.innerText")),
                    e);
        }
    }

    private static File findProgram(String name) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not on PATH; bin/test installs it"));
    }
}
