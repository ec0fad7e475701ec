package io.twinsite.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        requireFailure(
                method.getExecutable().getAnnotation(ExpectedFailure.class).messagePattern(), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(String messagePattern, Executable test) {
        try {
            test.execute();
        } catch (Throwable failure) {
            var pattern = Pattern.compile(messagePattern, Pattern.DOTALL);
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (pattern.matcher(cause.toString()).find()) {
                    return;
                }
            }
            throw new AssertionError("the test failed for another reason: message_pattern=" + messagePattern, failure);
        }
        throw new AssertionError("the test passed; remove @ExpectedFailure and the row in docs/known-issues.md");
    }
}
